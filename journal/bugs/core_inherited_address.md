# A node dialled a peer's old address for good

Scripts: `core_inherited_address`, `ops_swapped_addresses`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on core.
- **How it showed.** After nodes had swapped addresses, one that shared no chain with them could not reach them, and its transfers kept their goods.
- **Cause.** The address that a peer last gave outranked the map, and was forgotten only if nothing listened there.
- **Fix.** Rule I4. That address holds only while no leader is in touch and the map has not changed it.
- **Test.** `TestANodesOwnWordOnItsAddressHoldsUntilTheManagersSpeak` in `internal/net/peer`.
- **Cost.** None.
