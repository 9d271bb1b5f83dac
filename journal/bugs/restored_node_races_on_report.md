# A node on a restored folder takes two reports at once

Scripts: `TestTheLastWriteOfAKilledNodeHaltsAChainThatLacksIt`, under the race detector. **Fixed.**

- **Found by** CI, on `e22092cd`.
- **How it showed.** A data race on the list of lossy links.
- **Cause.** To learn whether its logs were current, such a node took a report of its own every second (`0a65127d`). Only the session may take one.
- **Fix.** The session's report records that fact.
- **Test.** The same, and every other test that starts a node on a copy. They show it only now and then.
- **Cost.** None.
