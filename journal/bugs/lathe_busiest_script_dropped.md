# A node dropped its oldest script, however busy

Scripts: `lathe_busiest_script_dropped`. **Fixed.**

- **Found by** a new tester of [the fix for ioredis](tally_ioredis_multi_never_recovers.md), which had made this case worse: `07516e4a` drops at random.
- **How it showed.** A shop's script ran after each of a thousand others, which ran once. It was the first to go, and its `MULTI` was aborted.
- **Cause.** Each script had only a mark of use. When all had one, the sweep cleared them all, and dropped the first.
- **Fix.** Each has [the order of its last use](bobbin_busy_scripts_dropped_at_random.md). A full shelf drops its idlest sixteenth.
- **Test.** `TestTheOldestScriptStaysIfItIsBusyAmongOthersThatRunOnce` in `internal/command/script`.
- **Cost.** One sort of a shelf for each 1 MiB that turns over.
