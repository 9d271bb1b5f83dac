# Status hid the command that would bring a leader

Scripts: `ops_status_hides_waiting_manager`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on ops.
- **How it showed.** A manager waited for lost witnesses, and status said only to start another.
- **Cause.** What a manager waits for was shown only if none gave a status.
- **Fix.** While there is no leader it is listed as a problem.
- **Test.** `TestStatusSaysWhatAManagerWaitsFor` in `internal/net/control`.
- **Cost.** None.
