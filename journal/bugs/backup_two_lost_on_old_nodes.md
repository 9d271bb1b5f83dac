# Two lost chains could not be restored onto nodes of an earlier release

Scripts: `backup_two_lost_on_old_nodes`. **Fixed.**

- **Found by** independent testing of `4ee9624`.
- **How it showed.** With heads of `283f004`, the first chain stayed sealed for the second, whose restore was refused because the first was sealed.
- **Cause.** Such a head says what it holds only to a caller that has the very name, and the command asked under another. Nor does it say where its feed begins.
- **Fix.** The command asks under both names that the chain may have, and reads a restored chain from the start of its log.
- **Since removed,** with its test: such heads can no longer be in a cluster that this command talks to.
- **Cost.** Such a head does not say whom it waits for either, so the first chain's restore has to be run again. The second's says so.
