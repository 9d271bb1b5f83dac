# A killed restore of one large player left the whole chain sealed

Scripts: `known_tag_restore_seals_chain`. **Partly fixed.**

- **Found by** the project's own documents, and then shown by independent testing of `283f004`.
- **How it showed.** Other players got `TRYAGAIN` until someone ran the command again.
- **Cause.** The command took each step between the seal and the opening.
- **Fix.** The command hands the head all the rows before anything is sealed, and the head takes the steps by itself. The chain still waits for another run if the head fails as well as the command, or if the player has over 256 MiB, which the head will not hold. To mend that too, the rows would have to be staged in the chain's state, where an erasure would have to find them.
- **Test.** `TestTheHeadFinishesALargePlayerAlone` in `internal/backup`. The script in `test/known` shows what is left.
- **Cost.** A node holds up to 256 MiB more meanwhile, for one player at a time. A new request, `stage-tag`; with earlier nodes the command takes the steps as before.
