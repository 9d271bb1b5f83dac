# The example shop panicked on a refusal that names no step

Script: `client_shop_panics_on_forgotten_refusal`. **Fixed.**

- **Found by** independent testing of `4ee9624`.
- **How it showed.** After a late `restore --chain`, each repeat of a refused trade ended in "index out of range [-1]".
- **Cause.** Such a chain knows [that the transfer was refused](backup_outcome_lost.md), but not why. The Go client gives step -1 for that, which nothing said, and the shop used it as an index.
- **Fix.** `RefusedError` documents it, and the shop returns the refusal as it is.
- **Test.** `TestARefusalWithNoStepStaysARefusal` in `examples/shop`.
- **Cost.** None.
