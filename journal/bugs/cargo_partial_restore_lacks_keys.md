# A suspected loss after `backup --partial` amid splits and merges

**Not reproduced.**

- **Found by** a new tester of the operator's tools, who suspected that its harness had misread `--empty` and left a chain sealed.
- **How it showed.** In five runs the export was right, but about 100 of 400 keys did not read as expected after the restore.
- **Tried.** That harness was not kept, so a new one ran 36 cases on `23d986c5`: 400 keys, 4 chains going to 2 or 7, and a restore into 3, 4 or 5.
  The move's source, its target, both or neither were killed, with or without their disks, as the backup began or during it. Every key was read before and after `--empty`.
- **Result.** 22 backups were `PARTIAL`, 9 were `NOT OF ONE INSTANT`, and 4 were whole. No key that a backup held ever read as nil or as another value, and all read right after `--empty`.
  The keys of a chain that it lacked were refused until then, and nil afterwards. In 14 runs those were 99 of 400, which fits the tester's figure.
  One backup failed, saying that no chain's files had a moving slot and to take it again.
