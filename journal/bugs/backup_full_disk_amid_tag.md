# A disk that reached its reserve amid a large player's restore left the chain sealed

No script. **Fixed.**

- **Found by** independent testing of `283f004`, as a lead.
- **How it showed.** The remaining rows were refused, and no client could delete anything in the sealed chain to make room.
- **Cause.** Each step was treated as any write that adds data.
- **Fix.** It still does not begin on a nearly full disk. Once it has sealed the chain, it may use half of the reserve, as a copy may. That is 256 MiB or more on a disk of 2 GiB. Only a player who needs more than that still waits for room.
- **Test.** `TestALargeTagThatHasSealedItsChainMayUseTheReserve` in `internal/backup`.
- **Cost.** None.
