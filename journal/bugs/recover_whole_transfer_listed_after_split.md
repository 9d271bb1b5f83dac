# A restore listed whole transfers as half undone

Scripts: `recover_whole_transfer_listed_after_split`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on backup and restore.
- **How it showed.** After the loss of a chain that had gained slots near the last cut, the list had transfers from before that cut. To compensate them paid twice.
- **Cause.** `survey` read all of a round of recent changes that began before the cut, and took its deliveries for later ones.
- **Fix.** It reads only the entries after the cut, by [the same count](boards_restored_chain_feed_repeats_lines.md) as the lost chain's own, and with the same limit.
- **Test.** `TestATrailTakesNoEntryTwice` in `internal/tools/backup` covers the count. Only the script covers the list.
- **Cost.** None.
