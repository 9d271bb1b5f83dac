# A disk that reached its reserve amid a large player's restore left the chain sealed

Scripts: `backup_tag_restore_nospace_seals_chain`. **Fixed.**

- **Found by** independent testing of `24e875b`.
- **How it showed.** The remaining rows were refused, and so was another run. No client could delete anything in the sealed chain to make room.
- **Cause.** Each step was treated as any write that adds data, and nothing asked for the room beforehand.
- **Fix.** It does not begin unless each member has four times the player's size free. Once it has sealed the chain, it may use half of the reserve, as a copy may. If other writers take that too, the head waits ten minutes for room.
- **Test.** `TestALargeTagThatHasSealedItsChainMayUseTheReserve`, `TestALargePlayerIsNotBegunWithoutRoom` and `TestALargeTagNeedsRoomOnEachMember` in `internal/tools/backup`.
- **Cost.** A player who would just have fitted is refused.
