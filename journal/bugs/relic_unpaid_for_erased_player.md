# `UNPAID` said to pay a player whom the same run erased

No script. **Fixed.**

- **Found by** a new tester of the fixes, as a lead.
- **How it showed.** `restore --chain --erase` listed the erased payee's part with "Make each under a new ID", which would bring the player's key back.
- **Cause.** `listUnpaid` took no notice of `--erase`.
- **Fix.** The line says not to make the part if it is from or for that player. It goes by slots, since a trace has no tags. The line stays, as the home still has the goods.
- **Test.** `TestAnUnpaidPartIsNotToBeMadeForAnErasedPlayer` in `internal/tools/backup`.
- **Cost.** None.
