# A refunded transfer was listed as undone, if its UUIDv7 had expired

No script. **Fixed.**

- **Found by** reading the code.
- **How it showed.** A restore listed a half as undone that had never run, so an operator who put it right made goods from nothing.
- **Cause.** The restore learned of a refund from the receipt in its entry, and an expired ID gets none.
- **Fix.** Such an entry has a mark instead: the removal of a key that is never stored. An earlier release's entries still lack it.
- **Test.** `TestARefundShowsWithoutItsReceipt` in `internal/command`.
- **Cost.** None.
