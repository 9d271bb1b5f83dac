# A pending gift undid `restore --erase`

Scripts: `cargo_pending_gift_revives_erased_player`. **Fixed.**

- **Found by** a new tester of the operator's tools.
- **How it showed.** Two chains were restored with `--erase`. A gift that one had pending was delivered as they opened, and the erased player had keys again.
- **Cause.** A restore ended only the pending transfers whose home it erased.
- **Fix.** It also ends and lists those for a player of `--erase` in another lost chain. The player's own restore cannot know whether the other was given that flag, so it lists them too, with what to do.
- **Test.** `TestAGiftFromAnotherLostChainRevivesNoErasedPlayer` in `internal/tools/backup`.
- **Cost.** With `--erase`, a restore reads the files of each other lost chain. Such a gift is in both lists, and its giver is not refunded.
