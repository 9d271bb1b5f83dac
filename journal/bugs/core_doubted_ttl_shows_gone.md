# PTTL said 0 of a rental that had a day left

Script: `core_doubted_ttl_shows_gone`. **Fixed.**

- **Found by** independent testing of `4ee9624`.
- **How it showed.** A chain restarted from two disks, with its head's clock two days ahead. It deleted nothing, but PTTL gave 0, which callers are told to take as gone.
- **Cause.** Only writes asked whether the chain's time could be trusted.
- **Fix.** TTL, PTTL, HTTL and HPTTL get TRYAGAIN in place of a 0 that rests on such a time.
- **Test.** The story with `PTTL` and `jump` in `internal/protocol/chain/testdata/expiry`.
- **Cost.** Those reads of a key that seems due fail until the chain trusts its clocks.
