# A follower without scripts stopped when a field merely ran out

Scripts: `sieve_expiry_stops_scriptless_follower`. **Fixed.**

- **Found by** a tester of [the fix that asks for `EVAL`](carry_needs_new_rights.md), which caused it.
- **How it showed.** With no write on either side, the follower exited with 1 once a hash's field ran out. No data was lost.
- **Cause.** Picket may show a field a little past its deadline. It then counted as one to delete, which needs a script.
- **Fix.** If only fields that are due within a second need the script, the key is put off until Picket has dropped them.
- **Rejected,** by reasoning. To delete a due field with no guard could undo a client's renewal at the last moment.
- **Test.** `TestWithoutScriptsAFieldThatRunsOutIsWaitedFor` in `internal/tools/importer`.
- **Cost.** That key's other changes wait as long, and the follower gives no verdict meanwhile.
