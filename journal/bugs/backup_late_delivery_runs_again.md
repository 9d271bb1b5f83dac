# A delivery that was on its way through a restore could run again

No script. **Fixed.**

- **Found by** reading the code.
- **How it showed.** A head is paused after its look at the outbox. The next head settles the transfer, and the away chain is lost and restored. The first head wakes, and its delivery runs afresh, though it was refunded, or listed as undone.
- **Cause.** The restored inbox knew nothing of what had been settled since the archive's end.
- **Fix.** The restore reads those settlements anyway, for its list, and now puts their outcomes in the inbox. A floor would not do, since transfers are settled out of order. With `--partial`, it also reads what is left of a feed that has run out.
- **Test.** `TestARestoredChainKnowsWhatOthersHaveSettled` in `internal/tools/backup`.
- **Cost.** A row for each, until the floor passes it.
