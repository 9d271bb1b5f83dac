# Managers rolled back during a C9 halt lift it, and cannot forget the node

Scripts: `dusk_rolled_back_managers_keep_gone_rival`. **Fixed,** from format 10.

- **Found by** a new tester of the fixes to clocks and to a chain's end.
- **How it showed.** A gone chain has a rival, and its heir is halted. The managers go back to 07516e4a. The alarm ends, and GET
  gives the old value. After the remedy and `node lost`, `node forget` fails: "chain 1 still names node n1; see `picket status`".
  The other history stays on disk.
- **Cause.** By reading: 08ff573b stores `Rivals` on gone chains and on heirs, with no new format. The old planner clears the
  heirs', and never reviews a gone chain's.
- **Fix.** [Format 10](../format-ten.md) keeps those managers out. Three fixes without it were weighed, by reading the old planner.
  Nodes could halt the heirs of a halted gone chain by themselves, but old managers would never lift that. The gone chain's rivals could go in a field that
  old managers drop, which mends `node forget`, but loses the halt for good if the node is down at the next upgrade.
  The node could list the heirs as stored, which old managers heed only if it runs no replica of them.
- **Test.** `TestRollFromFormat9` sees that release's manager refused after the upgrade.
- **What is left.** Nothing, since a cluster can no longer be rolled back to that release.
