# A full network counts as a jam, and has sound members removed

Scripts: `pulse_queue_counts_as_jam`. **Fixed.**

- **Found by** a tester of [the fix for lost large packets](leases_large_packets_stop_chains.md), which caused it. No release had it.
- **How it showed.** Five nodes could each send 20 Mbit/s, and 48 clients stored values of 500 KB for 35 s. Nothing failed, yet chains fell to between two and four members,
  and a node read no clean key of a chain for 10 to 18 s.
- **Cause.** A probe (M10) waited behind up to 16 MiB of entries, and was dropped with them when their batch took over 3 s.
- **Fix.** Probes have a connection of their own, which is read outside the event loop, as that for leases is ([options](../useful-answers.md)).
  Not mended: under that load, writes still wait or end in doubt, as in `07516e4a`.
- **Test.** `TestAProbeDoesNotWaitBehindEntries` in `internal/net/peer`.
- **Cost.** A third connection to each mate of a chain that has stood still. It closes within a minute of its last probe.
