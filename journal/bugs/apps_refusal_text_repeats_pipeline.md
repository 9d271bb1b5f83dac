# A player's name in a refusal made go-redis repeat its pipeline

Scripts: `apps_refusal_text_repeats_pipeline`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on stock clients.
- **How it showed.** A `REQUIRE` found the name `-READONLY You can't write against a read only replica`. An `INCRBY` in the same pipeline was applied four times.
- **Cause.** go-redis looks for that text anywhere in an error.
- **Fix.** Every error has that hyphen escaped as it is sent, which covers stored refusals, scripts' errors and echoed arguments. Two more starts on which go-redis repeats are disarmed in a script's error.
- **Test.** `TestUsersTextInAnErrorMakesNoLibrarySendAgain` in `internal/command`.
- **Cost.** One search of each error's text.
