# A damaged copy of another history never wrote the aside file for which status said to wait

Scripts: `dusk_damaged_rival_never_sets_aside`. **Fixed.**

- **Found by** a new tester of the fixes to clocks and to a chain's end.
- **How it showed.** A gone chain's true disk returned with one bad bit in its log. The heir halted, but the acknowledged writes stayed only in the raw log.
- **Cause.** Only a running replica set such a history aside, and none runs on a log that lacks an entry.
- **Fix.** The mend writes the tables and the readable entries out, once in each run of the node, and names the entries that are lost. The copy stays, and so does the halt.
- **Test.** `TestADamagedHistoryOfAGoneChainIsSetAsideOnceAndKept` in `internal/store`. The story of a chain's end no longer excuses a damaged copy, and has a mutant for it.
- **Cost.** Room for the files.
