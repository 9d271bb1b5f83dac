# Saves used up a node's open files

**What happened.** Every blob file stayed open, and they had no share of the limit on open files. With a limit of 1,024 and 500 clients, 450 MB of saves in small files made a node exit with "too many open files".
Replicas fill alike, so their nodes would have followed.

**The mend.** A blob file's descriptor comes and goes (`blob/handles.go`). A sixteenth of the limit stay open, and the one that has been idle longest makes room. A read of a closed file goes to a disk reader, which opens it.
Pebble and the directory gave up a quarter of their shares, so that the store fits in a quarter of the limit. That changes nothing for them at a limit of 87,400 or more.

**Tests.** `TestOnlyAFewFilesStayOpen`. `TestAgainstModel` keeps one file open in half of its runs.

## Tested by someone else

Three nodes with TLS were loaded under e1856781, and rolled by kills and a SIGTERM to limits of 256, 256 and 128 open files. Clients overwrote and read saves of 30 to 84 KB, beside sweeps, a backup and one more kill.
All 40,402 reads gave the right bytes of a current version. The node with a share of 8 had up to 17 blob files, and 9 open with the one that it wrote. No node logged damage or ran out of files.
Not tried: hundreds of blob files, a purge, and a frozen disk beside the fetches.
