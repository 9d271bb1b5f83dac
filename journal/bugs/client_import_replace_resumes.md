# `import --replace` carried on from an earlier run, and left old values

Script: `client_import_replace_resumes`. **Fixed.**

- **Found by** independent testing of `283f004`, in its `client` part.
- **How it showed.** An import was interrupted, Redis changed, and a run with `--replace` exited with 0 while 4,000 of 20,000 wallets kept their old values.
- **Cause.** The checkpoint named only the addresses and the layout of the source.
- **Fix.** The checkpoint names the whole job: both sides and the mode, and with `--replace` also Redis's count of writes. If any of those differs, the scans start over.
- **Test.** `TestReplaceDoesNotCarryOnFromOlderValues` in `internal/tools/importer`.
- **Cost.** An interrupted `--replace` starts over if Redis has been written to, or has saved, meanwhile. So does an import that an earlier release began.
