# TAGEXPORT makes its whole reply in memory

Scripts: `strain_export_made_whole_in_memory`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `strain`.
- **How it showed.** Promise (docs/run/erasing.md; docs/use/commands.md, Connections; docs/run/deploy.md): TAGEXPORT takes a tag of any size;
  a read of over 1 MiB is streamed; a node takes its --cache and at most about 1 GB more. Steps: a tag has 100 saves of 1 MB.
  Thirty clients each send one TAGEXPORT, and read it at full speed. Expected: the node, with a cache of 64 MiB, stays under 1.1
  GB (the script allows 1.5). What comes: each export's first try does not stop when it has outgrown its room. It makes the whole
  reply in one buffer, outside every budget. --control asks for the same keys with MGET.
- **Cause.** By reading: the loop in `export` (command/tags.go) does not stop at `x.err`, and reads with `x.state.Get`. After the
  first try has outgrown its room, `x.spill` takes nothing away, so every string piles up in one buffer.
- **Fix.** `export` stops at the first error.
- **Test.** `TestAnExportsFirstTryStopsOnceItHasOutgrownItsRoom`.
- **Cost.** None.
