# A backup that was carried on kept a merged chain's old snapshot

Script: `yarrow_carried_on_keeps_merged_chains_snapshot`. **Fixed.** `07516e4a` has it too.

- **Found by** a tester of backups that are carried on, in five runs of five.
- **How it showed.** Chains merged between two attempts. The first attempt's snapshot of one stayed in the folder, with erased players, and in clear if only the second was encrypted.
- **Cause.** The sweep spared the name of each chain's snapshot. A chain with no file has the zero value, whose name is the first attempt's.
- **Fix,** the tester's. Only a snapshot that the manifest has is spared.
- **Left,** by reading. With no right to delete, such a file stays, and the backup is not refused.
- **Test.** `TestAnEarlierAttemptsSnapshotOfAChainWithNoFileIsALeftover`, seen to fail without the fix. The script holds, with and without `--control`.
- **Cost.** None.
