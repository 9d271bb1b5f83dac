# A former head that could not reach the managers never answered a write

No script. **Fixed.**

- **Found by** reading the code, in independent testing of `283f004`.
- **How it showed.** A head was moved to the end of a short chain with a write in flight. The write committed, and its client waited for as long as the chain stayed short and busy.
- **Cause.** The reply needs the manager's word (W5). Only a head asked through its mates, or gave up in time.
- **Fix.** Any member that owes a reply does both.
- **Test.** The last story of `internal/protocol/chain/testdata/outage`.
- **Cost.** None.
