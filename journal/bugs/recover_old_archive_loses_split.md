# An archive of f1a3a4a stored a cut after a split, without half of the players

Scripts: `recover_old_archive_loses_split`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `recover`.
- **How it showed.** The old archive ran on through the upgrade and a split. Its newest cut was called sound, and restored 20 of
  40 wallets. Started again on the new release, it said that slots were moving, and never made another cut.
- **Cause.** That of [the old backup](rolling_old_backup_loses_players.md). The new release then took the chains' slots from that
  cut's layout, and waited for a hand-over that lay behind it.
- **Fix.** As there. An archive also records that a chain's slots come only from a cut's list (`tenure.listed`). If the map had
  other slots before a cut, and no entry up to that cut tells of a move, the list was wrong, and the chain gets a new snapshot. So
  the archive is whole again from its next cut.
- **Test.** `TestAnArchiveThatMissedASplitIsRefusedUntilThisReleaseCarriesItOn` in `test`.
- **Cost.** One more snapshot of each such chain. The cuts between the split and that snapshot stay unusable.
