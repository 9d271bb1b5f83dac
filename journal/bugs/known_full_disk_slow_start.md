# A nearly full node walks all its tables before it serves

Script: `known_full_disk_slow_start`. **Open.**

- **Found by** the project's own documents, and then shown by independent testing of `283f004`.
- **How it showed.** With 1.7 GB of tables it served after 5 s, against 1.3 s with room on its disk.
- **Cause.** It counts the references to its blob files first, to find those that it can remove.
- **Fix.** None has been tried yet. It could note the orphans as it goes, or count in the background.
- **Test.** The script, in `test/known`, which is expected to fail.
- **Cost.** None.
