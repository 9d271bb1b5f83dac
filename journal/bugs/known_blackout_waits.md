# After a power cut of everything, one missing node stops all its chains

Script: `known_blackout_waits`. **Open.**

- **Found by** the project's own documents, and then shown by independent testing of `283f004`.
- **How it showed.** Three managers and four sound replicas ran, and no chain served until an operator acted.
- **Cause.** A chain that starts again waits for every member's disk (C3), since any of the others might be an old one.
- **Fix.** None has been tried yet. A shorter wait needs a bound on how many disks may be old. `picket node lost` ends it.
- **Test.** The script, in `test/known`, which is expected to fail.
- **Cost.** None.
