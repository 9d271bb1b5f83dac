# `--check` missed the loss of the newest recent changes, and of `count/`

No script. **Fixed.**

- **Found by** reading the code.
- **How it showed.** The archive was called sound, and a restore exited with 0 without what those files had.
- **Cause.** Nothing counted the rounds, and an archive with no count looked like an earlier release's.
- **Fix.** `count/` counts the rounds too, from before the first cut, and each cut names the first round that it may lack. `--check` fails if a count or a round is missing. A restore goes on, since there may be no better copy, but says so and exits with 3.
- **Test.** `TestALocationIsKeptSafe` and `TestKillsAndDamage` in `internal/tools/backup`.
- **Cost.** Two more requests to the storage for each round. A new field in each cut, which `283f004` and later pass over.
