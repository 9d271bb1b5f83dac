# `picket dev` could not reopen its folder after `picket settings`

Scripts: `ops_dev_after_settings`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on ops.
- **How it showed.** It exited with "the cluster exists already".
- **Cause.** It ran init again with its own flags.
- **Fix.** A cluster that exists with as many chains is opened with the settings that it has, and `picket dev` says so if they differ from its flags.
- **Test.** `TestDev` in `test`.
- **Cost.** None.
