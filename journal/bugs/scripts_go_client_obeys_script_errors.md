# The Go client acted on a script's own error words

Scripts: `scripts_go_client_obeys_script_errors`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on scripts and functions.
- **How it showed.** A script's `UNAVAILABLE` was retried until the context ended, its `IDREUSED applied` passed for a paid order, and its `MOVED` caused a panic.
- **Cause.** The node put `ERR` in front, and rueidis drops that.
- **Fix.** The node puts `ERR script:` in front, also if the script has written the `ERR` itself. That mends every program on rueidis.
- **Test.** `TestUsersTextInAnErrorMakesNoLibrarySendAgain` in `internal/command`.
- **Cost.** Those texts have changed. A refusal that `07516e4a` has stored keeps its old words, so its repeat still misleads.
