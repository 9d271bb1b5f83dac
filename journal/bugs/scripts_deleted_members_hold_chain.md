# A script that lists many deleted members holds its chain's writes for seconds

Scripts: `scripts_deleted_members_hold_chain`. **Open.**

- **Found by** independent testing of `07516e4a`, in its part `scripts`.
- **How it showed.** One script looped on a set from which 50,000 members had been removed. It, and another client's write of
  another key, waited 4 to 18 s in three runs. The manual gives a script about 0.2 s.
- **Cause.** A listing passes over deleted rows until a compaction drops them, and they cost no steps.
- **Fix.** None has been tried. Such a script [no longer unseats its node](scripts_short_script_unseats_node.md). Steps cannot
  count those rows: their number differs from node to node, and a verdict must not. A listing might instead remember the empty
  ranges that it has met, or have them compacted.
- **Test.** `test/known/scripts_deleted_members_hold_chain.py`, which is expected to fail.
