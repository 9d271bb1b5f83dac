# The Go client took a step's number from a script's words

Scripts: `design_script_refusal_names_wrong_step`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on the design.
- **How it showed.** `REFUSED finish step 3 of the tutorial first`, from the only step, gave `Step` 2.
- **Cause.** The client took the first "step" in the text.
- **Fix.** It reads the server's ending, or else the text's very start.
- **Test.** `TestARefusalsStepIsTheServersAndNotAScripts` in `client`.
- **Cost.** None.
