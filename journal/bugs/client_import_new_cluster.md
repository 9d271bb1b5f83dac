# An import carried on into another, empty cluster

Script: `client_import_new_cluster`. **Fixed.**

- **Found by** independent testing of `283f004`, in its `client` part.
- **How it showed.** A cluster was made anew at the same address. The second run skipped what it had copied into the old one, and exited with 0.
- **Cause.** The checkpoint knew the target by the text of `--addr`.
- **Fix.** It also keeps the stamp of the feed's cursors, which is the cluster's own, and starts over if that differs.
- **Test.** `TestAnotherClusterAtTheSameAddressGetsEveryKey` in `internal/tools/importer`.
- **Cost.** Every chain must be readable when an import starts.
