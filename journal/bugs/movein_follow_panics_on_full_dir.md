# A full `--dir` could end in a panic

Scripts: `movein_follow_panics_on_full_dir`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on moving in and out.
- **How it showed.** 5 of 39 imports ended with a stack and exit code 2.
- **Cause.** Pebble panics when its log cannot be written.
- **Fix.** A scratch table notes the first failure of its disk, leaves Pebble stuck as if killed, and gives every caller the error.
- **Test.** `TestAFullDiskIsAnError` in `internal/tools/scratch`.
- **Cost.** A goroutine for each call of a scratch table, which only operators' commands use. It was not timed.
