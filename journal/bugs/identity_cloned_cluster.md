# A copy of a cluster took the original's writes, or stopped its managers

Scripts: `identity_cloned_cluster`, `identity_cloned_managers_spoil_notes`, `identity_clone_same_advertise`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on identity.
- **How it showed.** Processes that were started from disk images dialled the addresses in their map. The original forwarded writes to them, and its witnesses took their notes for those of its own managers.
- **Cause.** The cluster's ID and a name were all that was checked, and a copy has both.
- **Fix.** Rules I4 and I5. A caller cannot move a name while a leader is in touch, and one that has other managers is refused at any address. (At first it was not, if it gave the original's; testing of the fix found that.) Witnesses and arbiters heed only their own node's managers.
- **Test.** `TestACopyOfANodeCannotTakeItsName` in `internal/net/peer`, and `TestAWitnessTakesNotesOnlyFromItsOwnManagers` in `internal/net/control`.
- **Cost.** A node that has moved or joined is refused by a peer until the peer's map has it. A copy whose managers have the very same addresses is told apart only by its nodes' addresses, and only under a leader.
