# A lost table with a long run of deleted keys took minutes to mend

Script: `disk_deleted_keys_slow_mend`. **Fixed.**

- **Found by** independent testing of [the fix for large tables](disk_large_table_costs_span.md), which caused it. No release has it.
- **How it showed.** One node lost a table with 40,000 deletions in a row. It was not whole after 45 s, though two others were sound.
- **Cause.** For each key that it was asked for, a peer walked over every deleted one up to the next that was live.
- **Fix.** That walk ends where the question does.
- **Test.** `TestASupplyLooksNoFurtherThanItsKeys` in `internal/store`.
- **Cost.** None.
