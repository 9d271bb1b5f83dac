# An export showed sales that never took place

Script: `use_export_invents_ledger_lines`. **Fixed.**

- **Found by** trying `e1856781` as a new user. It needs no fault.
- **How it showed.** Exports had ledger lines under IDs that the cluster never wrote, some for sales that it had refused.
- **Cause.** The export finished pending transfers by itself.
- **Fix.** It [lists them as pending](../export.md#transfers-under-way).
- **Test.** `TestAnExportListsTransfersAsPendingAndLeavesOutWhatHadRunOut` in `internal/tools/backup`, and `TestASaleEndsAlikeFromEveryStage` in `internal/command` for the totals.
