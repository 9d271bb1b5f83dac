# After PICKET DIRECT, the feed said FELLOFF though another member had the entries

Scripts: `economy_direct_feed_falls_off`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on economy.
- **How it showed.** One connection was told to accept a gap, while another got all 200 entries.
- **Cause.** A client's DIRECT was treated as another node's question, which gets one member's verdict.
- **Fix.** Only a node gets that. For a client, a member asks the others for entries that it lacks, and for OLDEST. A first version also asked them when it had no lease, which `TestFeedDrill` caught.
- **Test.** `TestFeed` in `test`.
- **Cost.** None.
