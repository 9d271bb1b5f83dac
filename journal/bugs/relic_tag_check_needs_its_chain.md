# `restore --tag --check --partial` lists nothing while the chain of the player is down

Scripts: `relic_tag_check_needs_its_chain`. **Fixed.**

- **Found by** a new tester of the fixes, in the part on restores and sales.
- **Promise.** K18 and K21: `--check` lists the transfers, and `--partial` goes on with an incomplete list. It is minor: no data is touched.
- **How it showed.** After 70 s it exits with 1, "asking whether {p42}:coins has been erased". `07516e4a` prints the archive's list after 35 s, and exits with 3.
- **Cause.** `3a23b26a`. `RestoreTag` returns any error of `checkNotErased` before it prints the list, and does not pass it to `tolerate`.
- **Runs.** Broken in 2 of 2 at `c2a84de0`, and the control holds. `07516e4a` holds, so the change caused it.
- **Fix.** With `--check --partial` it goes by the logs that were read, and says that it could not ask. A real restore still needs the answer.
- **Test.** `TestAPartialCheckListsThoughItCannotAskAboutErasures` in `internal/tools/backup`.
- **Cost.** It still takes 70 s, since it tries the chain twice.
