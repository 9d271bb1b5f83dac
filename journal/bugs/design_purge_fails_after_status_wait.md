# A purge failed after `status --wait` had returned

Scripts: `design_purge_fails_after_status_wait`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on the design.
- **How it showed.** After a split, `picket purge` failed, and told the operator to wait for status again.
- **Cause.** Status took a move to be over while its source was still dropping the moved rows.
- **Fix.** Status lists that as a problem that mends by itself, so `--wait` waits for it.
- **Test.** `TestAChainIsTidyingUntilItHasDroppedTheMovedRows` in `internal/protocol/plan`.
- **Cost.** `status --wait` returns later after a split or merge.
