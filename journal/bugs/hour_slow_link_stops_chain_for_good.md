# One large write on a slow link stops its chain for good

Scripts: `hour_slow_link_stops_chain_for_good`. **Fixed.**

- **Found by** a tester of [the probes' own connection](pulse_queue_counts_as_jam.md). Before that, the member was removed.
- **How it showed.** After an `MSET` of 4 MB on a link of 3 Mbit/s, every write got `INDOUBT` for all of a minute, and status saw no problem.
- **Cause.** A link gave a whole batch 3 s, however well it flowed. So the entry was cut off, and sent again from its start, without end. We had wrongly written that this lasts only until the load falls.
- **Fix.** A batch is given up only when the socket has taken nothing for 3 s.
- **Test.** `TestABatchIsGivenUpOnlyOnceItStandsStill` in `internal/net/peer`. In the script, writes resume after the 12 s that the entry takes.
- **Cost.** A link that has stopped is closed up to 3 s later. A write that the socket takes at once does not come here.
