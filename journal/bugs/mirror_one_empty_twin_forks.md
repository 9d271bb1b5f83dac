# Four plain copies and one empty folder still fork a chain

Scripts: `mirror_one_empty_twin_forks`. **Fixed.**

- **Found by** a new tester of the second fix to [twins](known_twins_fork.md).
- **Promise.** Rule I9: copies at other addresses wait for `picket node moved`. It takes a breach of the assumption that a name has one process, as that bug does, and is not in its list of what is left.
- **How it showed.** Five members were cut off, and ran on. Four started again at other addresses on `cp -a` copies, and the fifth on an empty folder. Within seconds the copies took a write.
  All five first processes served the old value, and one was given a write, which it acknowledged.
- **Cause.** An empty folder is not `Restored`, so `movedFrom` counts that node as having stayed put, though its address is new too. `mayRunTwice` is then false.
  The bar does not help, since the first five have each other. An empty folder at a new address is no more proof that the last process has ended than a copy is.
- **Runs.** `323a0072` failed 2 of 2, and the control held. `07516e4a` fails too.
- **Fix.** A process that began on an empty folder says so for as long as it runs. At another address it counts as moved, like a copy. The last release ignores the field.
  Calling such a folder restored would have done too, but every new cluster's first gap might then have counted as one from copies.
- **Test.** `TestI9AnEmptyFolderAtAnotherAddressHasNotStayedPut` in `internal/protocol/plan`, which failed before, and `TestCopiesAndAnEmptyFolderAtOtherAddressesWaitForTheOperator` in `test`. The script and its control then held.
- **Cost.** A chain whose members all come back at other addresses, on copies or empty folders, needs `picket node moved`.
