# Follow had whole chains wait behind those with a silent tail

Scripts: `client_follow_held_up_in_outage`. **Fixed.**

- **Found by** independent testing of `24e875b`.
- **How it showed.** With no majority and one node paused, the changes of whole chains reached `picket feed` 5 to 60 s late.
- **Cause.** When every member that answers had refused a page, a node gave the silent one all the time that was left. A connection's pages run in turn, so each blocked chain held the others up for 1.5 s at every poll.
- **Fix.** A node whose own replica has lost a member, and refuses, does not wait for one that it has lately found silent. It tries that one again every 5 s.
- **Test.** `TestTheFeedOfABlockedChainIsRefusedAtOnce` in `internal/server`.
- **Cost.** None.
