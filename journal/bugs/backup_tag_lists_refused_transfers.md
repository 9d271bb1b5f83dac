# `restore --tag` listed transfers that had moved nothing

Scripts: `backup_tag_lists_refused_transfers`. **Fixed.**

- **Found by** independent testing of `24e875b`.
- **How it showed.** A transfer was refused just after a rental had run out, and was listed as half undone. So was the refund of one that had taken nothing. To put either right would move goods that were never traded.
- **Cause.** The list went by the keys that an entry changed, and a write first removes what has run out.
- **Fix.** It goes by the outcome, and by what the transfer's steps give and get at home.
- **Test.** `TestOnlyAHalfThatMovedSomethingIsListed` in `internal/tools/backup`.
- **Cost.** None.
