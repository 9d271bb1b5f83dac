# Past 16,384 chains in a cluster's life, readers of the feed spun for ever

Scripts: `design_feed_spins_past_16384_chains`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `design`.
- **How it showed.** `picket feed` printed nothing, on a busy core.
- **Cause.** The client sought a slot of its own for each chain, by which to route the first request.
- **Fix.** It seeks no more than there are slots. Any node answers for the rest.
- **Test.** `TestMoreChainsThanSlotsGetKeys` in `client`.
- **Cost.** None.
