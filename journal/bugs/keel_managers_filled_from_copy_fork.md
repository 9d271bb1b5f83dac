# Managers that were filled from an old copy stop doubting once that copy is gone

Scripts: `keel_managers_filled_from_copy_fork`. **Fixed.**

- **Found by** a new tester of M11. `07516e4a` has no such wait at all.
- **How it showed.** One manager started on an old copy, and two on empty folders, beside three members that had been removed. They rightly waited.
  Then the first died and the others restarted, or the first was wiped. The three served an overwritten value, and took a write.
- **Cause.** Managers that are all on new folders count as those of a new cluster. That a copy had filled them was known only from its latest call.
- **Fix.** A manager on a new folder that is called by one on a copy stores that before it answers, and counts as a copy until it is vouched for.
  To count every new folder as a copy after a restart was rejected by reasoning: a new cluster whose managers restart early would wait for every member.
- **Test.** `TestM11ANewFolderThatMeetsACopyCountsAsOne` in `internal/manager`.
- **Cost.** One sync, and a field in `origin.json`, which `07516e4a` does not read.
