# An archive could not get past damage that readers got past

Scripts: `lead_archive_stuck_on_feed_damage`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on leads.
- **How it showed.** With a different bad block in each member's feed, it made no cut again.
- **Cause.** It wanted the whole stretch from one member, and threw a part away.
- **Fix.** After a failure it asks for pieces: a member says how far it can go, and the next goes on from there. It takes a chain to have fallen off its feed only once every member says so.
- **Test.** `TestAnArchiveGetsPastDamagedFeeds` in `internal/tools/backup`.
- **Cost.** A new field in the request, which earlier nodes ignore. A node reads a piece twice.
