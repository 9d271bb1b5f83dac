# `restore --tag` listed a trade as if no other restore had touched it

Scripts: `backup_two_tags_list_one_trade_twice`, `backup_tag_twice_lists_trade_again`. **Fixed.**

- **Found by** independent testing of `96b4ed3`.
- **How it showed.** Both players of a trade were restored in turn, and the second run said that the other half stood. Put right as listed, 2,000 coins became 2,300. One player who was restored twice got the same line twice.
- **Cause.** The command read only its own chain, and passed over earlier restores there.
- **Fix.** It reads the other halves' chains too, before the change and after it. A line says `LOOK AGAIN`, and why, if a tag in either half's slot has been restored since that half.
  A restore's entry does not name its cut, so the line sends the operator to that run's list. It works for the restores of earlier releases too.
- **Test.** `TestAPlayersListTellsOfEarlierRestores` in `internal/tools/backup`.
- **Cost.** Those chains' changes since the cut are read twice. While one of them cannot be read, the restore takes `--partial`.
