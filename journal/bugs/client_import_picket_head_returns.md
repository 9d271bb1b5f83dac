# An import from another Picket missed whole chains if a head moved and came back

Scripts: `client_import_picket_head_returns`. **Fixed.**

- **Found by** independent testing of `4ee9624`.
- **How it showed.** A node of the source was paused for 3 s. The command exited with 0, and lacked a tenth of the keys.
- **Cause.** It toured the masters with `SCAN`, which covers the chains that each heads just then. It compared only the first layout with the last, and those were the same.
- **Fix.** It reads a Picket through one node, with `PICKET SCAN`, whose cursor outlasts any failover.
- **Test.** `TestAPicketWhoseHeadsMoveIsReadWhole` in `internal/tools/importer`.
- **Cost.** All that is read from a Picket passes through that node, a page at a time. An unfinished import from a Picket by an earlier release reads everything again.
