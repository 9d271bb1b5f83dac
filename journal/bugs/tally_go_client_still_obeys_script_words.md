# The Go client still takes a script's words for the server's

Scripts: `tally_go_client_still_obeys_script_words`. **Fixed.**

- **Found by** a new tester of the fixes, in the part on clients and connectors.
- **Promise.** G18, R3 and R4.
- **How it showed.** A script error of `ERR`, a line break and `IDREUSED applied` gives `ErrIDReused` with "applied", though nothing was. With `UNAVAILABLE` it is retried until the context ends. A script's `REFUSED ... may yet be refunded` matches `ErrHeld`, and its `: key "x", found "y"` fills `Key` and `Found`.
- **Cause.** `disarmed` (command/eval.go) judges the text before `appendLine` turns line breaks into spaces. `RefusedError.Is` and `judgeWords` (client/errors.go) read a script's refusal as the server's.
- **Runs.** Broken in 2 of 2 at `86546d56`, and the control holds. It is the same with this client on servers of `07516e4a`.
- **Fix.** The server judges a script's error as it will be sent. The client reads neither evidence nor `ErrHeld` from a `REFUSED` that ends with a step's number.
- **Test.** `TestAScriptCannotHideAProtocolWordInItsError` and `TestAScriptsRefusalIsNeitherHeldNorEvidence`.
- **Cost.** A script's error is copied once more.
