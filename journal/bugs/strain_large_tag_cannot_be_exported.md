# A large tag cannot be exported

Scripts: `strain_large_tag_cannot_be_exported`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `strain`.
- **How it showed.** Promise (docs/run/erasing.md): TAGEXPORT shows all of a tag, at any size while the keys' names take at most 4
  MiB. Steps: a tag gets 220,000 keys of 300 bytes, whose names take under 4 MiB. On the idle, healthy cluster, TAGEXPORT is tried
  five times. Expected: the export, or an ERR that names a limit. What comes: "UNAVAILABLE the chain did not answer the read in
  time". --saves has 700 keys of 1 MB instead. --control has 20,000 small keys.
- **Cause.** By reading: that of [the export's memory](strain_export_made_whole_in_memory.md). The first try reads the whole tag
  at a disk reader, which has 1.5 s (`deadline` in server/pipeline/lane.go). In a profile that wasted try was half of the work.
- **Fix.** The first try gives way to a stream after 64 KiB of names or of commands, and a stream has no deadline.
- **Test.** `TestAnExportsFirstTryStopsOnceItHasOutgrownItsRoom`.
- **Cost.** None.
