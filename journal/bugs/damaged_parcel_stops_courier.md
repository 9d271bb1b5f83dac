# One unreadable transfer stopped all the others from its chain

No script. **Fixed.**

- **Found by** reading the code.
- **How it showed.** With one parcel in the outbox damaged on every replica, each later transfer took its goods and stayed pending.
- **Cause.** The listing of the outbox ends at a bad value, and the courier then threw its whole queue away and began again.
- **Fix.** The queue finds the place after the damage by a search, and goes on. It names no floor meanwhile, since the other chain must not forget an outcome that the unread transfer may need.
  It starts afresh as soon as the outbox can be read whole, and once a minute until then. A good parcel that lies close between two bad ones may be passed over with them, and waits.
- **Test.** `TestADamagedParcelHoldsUpNoOther` in `internal/node/courier`.
- **Cost.** Other chains keep their outcomes for this one until the parcel is mended or its chain restored.
