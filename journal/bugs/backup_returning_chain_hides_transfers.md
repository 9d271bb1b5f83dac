# A chain that only seemed lost came back with transfers that a restore had not listed

Scripts: `backup_returning_chain_hides_transfers`. **Partly fixed.**

- **Found by** independent testing of `283f004`, in its part on backup.
- **How it showed.** Its neighbour's restore exited with 0 and listed none, and a repeat of one paid again.
- **Cause.** Another lost chain was taken to have only what the archive has, which is false if its disks return.
- **Fix.** The restore now says that the list is incomplete unless those chains are restored from the same archive, advises bringing their disks back first, and exits with 3. It does not refuse: disks that are gone and disks that are not mounted look the same, and of several lost chains one must be the first. If the operator goes on and the disks do return, the repeat still pays again. To seal the other chain as well would turn a returning disk into a second history.
- **Test.** `TestTwoInterruptedChainsBothCarryOn` in `internal/backup`. The script in `test/known` shows what is left.
- **Cost.** Of several lost chains, all but the last now exit with 3.
