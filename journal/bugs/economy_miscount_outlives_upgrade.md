# A hash that `283f004` has miscounted stayed so

Script: `economy_miscount_outlives_upgrade`. **Fixed.**

- **Found by** reading the fix for [economy_expiry_half_applied](economy_expiry_half_applied.md), and then shown on real processes.
- **How it showed.** After the upgrade HLEN still said 129 for a hash of two fields, one of which is past its deadline.
- **Cause.** That release logged half a change, when 128 MiB of one hash's fields ran out together. It had dropped the hash's alarm, so nothing visits it again.
- **Fix.** Nothing marks a count as wrong, and a COPY carries it to a hash with no deadline. So each chain's head goes through all its hashes once (E5), a page at a time and outside its lock,
  and keeps its place in the state. What a count is out by stays the same under every write but the key's removal. The head watches its log for that, subtracts the excess, and sets the alarm again.
  The walk is made again once the format keeps that release out, after any restore, and if a wrong hash is copied or renamed. A hash stays wrong until the walk gets to it, and the walk [comes back](lead_recount_stalls_at_damage.md) to a key that cannot be read.
- **Test.** `TestARecountMendsHalfAnExpiry`, `TestARecountGoesOnBesideWrites` and `TestARecountBeginsAgainIfSuchAHashMayHaveComeSince` in `internal/protocol/duty`. All three fail with the duty switched off.
- **Cost.** A node's heads read 10,000 keys, fields or KiB a second between them until they are through. A chain that starts empty reads nothing. One more row in each chain, which earlier releases ignore.
