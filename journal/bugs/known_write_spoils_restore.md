# A refused restore left chains sealed

Scripts: `known_write_spoils_restore`. **Fixed.**

- **Found by** the project's own documents, and then shown by independent testing of `283f004`.
- **How it showed.** A client wrote between the check and the seal. The other chains stayed sealed, and running it again was refused.
- **Cause.** Nothing could take a seal back.
- **Fix.** A restore that the cluster refuses opens the chains that it has sealed, in this run or an earlier one, as long as no chain has had any rows.
- **Test.** `TestARefusedRestoreLeavesNoChainSealed` in `internal/tools/backup`.
- **Cost.** A new request, `unseal`, which needs heads of this release.
