# A nearly full node walked all its tables before it served

Script: `known_full_disk_slow_start`. **Fixed.**

- **Found by** the project's own documents, and then shown by independent testing of `283f004`.
- **How it showed.** With 1.7 GB of tables it served after 5 s, against 1.3 s with room on its disk.
- **Cause.** It counted the references to its blob files first, to find those that it could remove.
- **Fix.** Each checkpoint has the number of the next blob file, so the files that a failed start left are known without a walk. Older garbage waits for a sweep.
  It still walks if it has under an eighth of its reserve and might not start otherwise, and once after an upgrade from `283f004`.
- **Test.** `TestANearlyFullStoreStartsWithoutReadingItsTables` in `internal/store`. `TestFailedStartsDoNotEatTheRoomThatIsLeft` shows that the files still go.
- **Cost.** None.
