# A read amid an install could make a large key look empty later

**Mended.** `e1856781` has the same code. It was seen only in a test.

- **How it showed.** `TestConcurrentUse` failed three times in about 280 runs of one history. A key of 36 fields showed none, long after any install, and even to a reading that never asks the tables.
  That left only the cache of pages.
- **A wrong guess.** One failure came in a process's first run, and none in 145 more in two others, which pointed to a seed of a hash. A fresh process for each run made it no more frequent.
- **Cause.** An install began a new epoch, dropped the chain's pages, and then emptied the cache of small keys. A reading in between took a key's old stub, found no rows in the new tables, and cached an empty page.
  A write-back that makes a new key rows does not look for pages, so that one stayed. A head would have run its writes on it too.
- **What it takes.** A read that is still running when its replica installs a copy, of a key that was large and is not in the copy, and then one write-back that makes the key large again.
- **Mend.** The small keys go first, then another epoch begins, and then the pages go. `TestAReadingThatBeganAmidAnInstallLeavesNoPage` fails without that.
