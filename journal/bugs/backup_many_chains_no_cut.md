# No cut could be taken once a node headed about 3,000 chains

Scripts: `backup_many_chains_no_cut`. **Fixed.**

- **Found by** independent testing of `24e875b`.
- **How it showed.** `picket backup` always failed, with "unexpected end of JSON input".
- **Cause.** The reply has a position for each chain, and its length of two bytes wrapped around.
- **Fix.** A longer message has a length of 0, which none had before, and then one of four bytes.
- **Test.** `TestALongValueArrivesWhole` in `internal/net/peer`.
- **Cost.** None. Both sides must be of this release for such a message.
