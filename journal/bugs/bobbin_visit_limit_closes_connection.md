# An EXEC that only reads can close its connection at a limit of work

Scripts: `bobbin_visit_limit_closes_connection`. **Open.** No fix was tried.

- **Found by** a new tester of [the fix for a refused `LCS`](quill_refused_lcs_still_tears_exec.md).
- **How it shows.** `MULTI`, an `MGET` of 1.5 MB, 130 permitted `LCS`s and `EXEC`: the reply ends midway, with no error. Nothing is changed.
- **Cause.** The reply has begun to leave when the request meets its limit. [That](spool_late_limit_closes_connection.md) was thought to be left only for scripts.
- **Test.** `test/known/bobbin_visit_limit_closes_connection.py`, which is expected to fail.
