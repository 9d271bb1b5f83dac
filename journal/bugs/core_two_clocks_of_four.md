# A restart let two wrong clocks of five delete rentals

Script: `core_two_clocks_of_four`. **Fixed.**

- **Found by** independent testing of `24e875b`.
- **How it showed.** Two nodes were two days ahead, and outvoted. When a third was restarted, the chains that they headed deleted all that had up to two days left.
- **Cause.** Of four clocks, the median was the whole span between the middle two, so a wrong head believed itself.
- **Fix.** If the middle two are over a lease apart, no time is agreed. The member goes on by its steady clock, and deletes nothing until there is a majority again.
- **Test.** The last two stories of `internal/protocol/chain/testdata/expiry`.
- **Cost.** Expiry waits meanwhile, and writes to keys that are due get TRYAGAIN. With `--replicas` 2, one wrong clock does that.
