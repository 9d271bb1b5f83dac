# Restored chains waited for a chain that had been merged away

Scripts: `audit_retired_chain_keeps_restores_sealed`. **Fixed.**

- **Found by** a new tester of the promises.
- **How it showed.** After a merge every disk was lost. The restored chains stayed sealed for the retired ones, whose restore was refused. Only `--partial` opened them.
- **Cause.** A restore waited for every lost chain, since its disks might know of later transfers.
- **Fix.** It does not wait for a retired chain whose last release is in the archive's cut. With an earlier backup it still waits, and rightly.
- **Test.** `TestARestoreWaitsForNoChainWhoseEndIsArchived` in `internal/tools/backup`.
- **Cost.** It reads that chain's last files.
