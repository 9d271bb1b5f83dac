# An archive whose disk was unmounted for a moment went on with cuts that could not be restored

Scripts: `tools_archive_outlives_its_folder`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on the operator's tools.
- **How it showed.** It printed a cut every second, and no failure. `--check` and export stopped at the gap, whose files lay hidden beneath the mount point.
- **Cause.** Files are written by path, and the library makes any missing folder. Nothing looked whether the backup was still there.
- **Fix.** Before and after each file, a folder must show its manifest, or an unfinished backup's mark. That covers `picket backup` too. Each cut also needs the cut before it, on S3 as well. Meanwhile cuts are missed and not announced, so the alert fires, and the archive goes on once the disk is back. The folder's inode and device are not compared, since a new mount may change them.
- **Test.** `TestAnArchiveWaitsForItsFolderToComeBack` in `internal/tools/backup`.
- **Cost.** One more request for each cut, and up to four `stat` calls for each file.
