# A full shelf still dropped busy scripts, at random

Scripts: `bobbin_busy_scripts_dropped_at_random`. **Fixed.**

- **Found by** a new tester of [the second fix of the shelf](lathe_busiest_script_dropped.md).
- **How it showed.** Three to five scripts that had just run were gone, while 60 idle ones stayed.
- **Cause.** The shelf's clock moved only when a script was added, so all that had been used since then tied.
- **Fix.** Each use moves it.
- **Test.** `TestScriptsThatAreBusyOutlastThoseUsedOnceSinceTheLastLoad` in `internal/command/script`.
- **Cost.** One atomic addition for each use of a script other than the last one used.
