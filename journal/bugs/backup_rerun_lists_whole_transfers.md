# A run of `restore --chain` whose chain had opened listed whole transfers as half undone

Scripts: `backup_rerun_lists_whole_transfers`. **Fixed.**

- **Found by** independent testing of `74c8987`.
- **How it showed.** A waiting chain was run again beside the restore that opened it, or just after its own had ended. It exited with 0 and listed the transfers since the opening, which an operator would then have paid twice.
- **Cause.** It looked at the seal only before it read the other chains' feeds, and then believed a status that lags.
- **Fix.** It asks the chain after each such reading. If that is open, it lists nothing from that reading, and the first time it fails.
- **Test.** `TestAChainThatOpensMeanwhileListsNoNewTransfer` in `internal/tools/backup`.
- **Cost.** One or two more requests. `--check` of a sealed chain needs its head.
