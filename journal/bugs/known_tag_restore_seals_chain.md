# A killed restore of one large player left the whole chain sealed

Scripts: `known_tag_restore_seals_chain`. **Fixed.**

- **Found by** the project's own documents, and then shown by independent testing of `283f004`.
- **How it showed.** Other players got `TRYAGAIN` until someone ran the command again.
- **Cause.** The command took each step between the seal and the opening.
- **Fix.** The command hands the head all the rows before anything is sealed, and the head takes the steps by itself. The next two members are given the rows too, and one that becomes the head of the sealed chain finishes. It only ever goes on with a seal of its own name, so it cannot undo a later restore.
  If all three fail as well as the command, or the player has over 256 MiB, the restore waits for another run. [Only that player is sealed](../installing-ranges.md#sealing-one-player) meanwhile.
- **Test.** `TestTheHeadFinishesALargePlayerAlone` and `TestTheNextHeadFinishesALargePlayer` in `internal/tools/backup`. `TestAStuckRestoreClosesOnlyItsPlayer` kills the command and every node.
- **Cost.** The rows are sent three times. A node holds up to 256 MiB more as a head, and as much again for another head, for up to two minutes if the restore never begins. New requests, `stage-tag` and `stand-by`; with earlier nodes the command takes the steps as before.
- **The script** waited for another player to be refused before it struck, which no longer happens. A copy that waits for the restored player's refusal held.
