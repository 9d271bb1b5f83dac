# Cutting a damaged log destroyed the last good copy of a save

Script: `disk_log_cut_drops_wanted_value`. **Fixed.**

- **Found by** independent testing of `74c8987`.
- **How it showed.** A save was bad on four members, which were asking for it. The fifth returned with it in its log, behind a bad record that nobody had any more. It cut its log there, and the save was lost.
- **Cause.** A node looked at what its peers wanted only before it dropped its tables, and not before it cut its log.
- **Fix.** It now keeps a log that has a wanted value until the peer has fetched that. It also waits for a peer that has yet to find which of its values are bad, if the log has any large one.
  A peer that has not met its damage at all wants nothing, so its copy counts as good, as it does for any replica that is dropped.
- **Test.** `TestALogThatIsCutBackFirstSuppliesAWantedValue` in `internal/store`.
- **Cost.** Such a node starts that replica later: by seconds, or by the rest of the peer's scrub.
