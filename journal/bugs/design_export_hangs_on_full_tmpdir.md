# An export hung on a full `TMPDIR`

Scripts: `design_export_hangs_on_full_tmpdir`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on design.
- **How it showed.** It ignored SIGTERM, and a kill left unencrypted files.
- **Cause.** Pebble retries a failed flush for ever, and writes wait for it.
- **Fix.** A scratch table notes the first failure of its disk, leaves Pebble stuck as if killed, and gives every caller the error. The files are then removed.
- **Test.** `TestAFullDiskIsAnError` in `internal/tools/scratch`.
- **Cost.** As for [the panic](movein_follow_panics_on_full_dir.md).
