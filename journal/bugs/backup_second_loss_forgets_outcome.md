# A second lost chain ended transfers unpaid, though the first one's feed had their outcomes

Scripts: `backup_second_loss_forgets_outcome`. **Fixed.**

- **Found by** independent testing of `74c8987`.
- **How it showed.** Two swaps were pending in the archive. Their away chain was restored, took one more transfer, and then their home was restored. Both were listed as having no outcome, so one was not paid and the other not refunded.
- **Cause.** The first restore puts such outcomes back in the inbox alone, which forgets them with the next delivery. The second read that chain's feed, but passed over the restore's own entries.
- **Fix.** It takes the outcomes from those entries.
- **Test.** `TestASecondLostChainLearnsTheOutcomesThatTheFirstHasPutBack` in `internal/tools/backup`.
- **Cost.** None.
