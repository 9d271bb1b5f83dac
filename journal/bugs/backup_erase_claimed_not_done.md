# A restore said that it had erased a player in a chain that had opened meanwhile

Scripts: `backup_erase_claimed_not_done`. **Fixed.**

- **Found by** independent testing of `4ee9624`.
- **How it showed.** A waiting chain's restore was run again with `--erase`, beside that of the chain it waited for. The latter opened it first. The command counted the player as erased, who was served again.
- **Cause.** An open chain answers each step of its restore with success, so that a step may be repeated. The command reported what it had been asked to erase.
- **Fix.** Unless its last erasure met a chain that was still sealed, the command fails, and names the players to erase with `TAGERASE`. It does not erase in an open chain, where a player may have registered anew.
- **Test.** `TestAChainThatOpensMeanwhileIsNotCalledErased` in `internal/tools/backup`.
- **Cost.** None.
