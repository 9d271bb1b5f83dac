# No change of a hash arrived while its fields kept running out

Scripts: `weir_busy_hash_is_put_off`. **Open.**

- **Found by** a tester of [the wait for a due field](sieve_expiry_stops_scriptless_follower.md). With `EVAL`, `07516e4a` has it too.
- **How it showed.** A hash's fields ran out 10 ms apart. No change of its `coins` arrived, there was no verdict, and the follower exited with 1. Nothing was lost.
- **Cause.** The follower tried to delete fields that Picket was about to drop. Without `EVAL` it put the whole key off each time. With it, the TXN required those fields, and the exact count, and one had always gone by then.
- **Tried, and undone** (`dd7495c6`). A field that the source lacks, and that is due within a second, is left to run out, if Picket's own clock agrees. A TXN that changes part of a hash accepts any count that such fields explain. Each field that it changes keeps its own guard, and a deletion of the whole key keeps the exact count.
  That [gave a false verdict, and could delete a key](sluice_spent_field_is_safe_to_switch.md), which is worse.
- **Test.** `test/known/weir_busy_hash_is_put_off.py`, which is expected to fail. It needs Valkey 9.
