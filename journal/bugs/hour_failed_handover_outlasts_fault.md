# A blocked hand-over outlasts its fault, and its leader's term

Scripts: `hour_failed_handover_outlasts_fault`. **Fixed.**

- **Found by** the tester who found [the block](hour_bad_machine_stops_failovers.md).
- **How it showed.** The network was mended, and all was well. When plain restarts gave that manager the lead again, a node's death stopped all 64 chains.
- **Cause.** By reading: the library's mark of a hand-over lasts as long as the process, so the new term's barrier was refused for ever.
- **Fix, test and cost.** Those of the block. The script now holds.
