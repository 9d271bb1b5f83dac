# The independent record

[test/record](../test/record) records clients' requests under faults, and checks them with a model of its own. These
are all the runs of it in this form, against `7d0ed973`, on three cores that other runs and builds shared.

| Run | Seed, nodes, seconds | What struck, besides splits and merges | Requests | Verdict |
|---|---|---|---|---|
| 1 | 1, 5, 25 | Wrong clocks, kills; users, tools, restores | 59,423 | **No verdict**, by two faults of the recorder |
| 2 | the same | The same | 99,177 | **Failed** on chains' times. Its record passes with `-wrong-clocks` |
| 3 | 3, 6, 80 | Wrong clocks, empty disks, stops, cuts, no majority; users | 298,948 | **Failed** on chains' times. Its record passes with `-wrong-clocks` |
| 4 | 4, 6, 80 | Wrong clocks, lost nodes, a rebuild, old managers, a drain; users, tools, restores | 234,990 | **Failed** on chains' times, and in the last restore. Its record passes with `-wrong-clocks` |
| 5 | 5, 5, 80 | Blackouts with old disks, no majority, swapped addresses | 181,841 | Held, but showed late expiry |
| 6 | 6, 6, 30 | An upgrade from `f1a3a4a`, then ordinary faults; no libraries | 325,488 | **Failed**, with two violations |
| 7 | 7, 5, 70 | Power cuts, full and hanging disks | 199,585 | Held |
| 8 | as run 4 | As run 4, with no drain | 298,833 | **Failed** in the last restore. The record passes |
| 9 | 9, 7, 90 | The defaults: kills, stops, pauses, cuts, disks, no majority, a drain | 315,223 | Held |
| 10 | 10, 6, 70 | A lost region, damaged files, no majority amid moves; users | 166,872 | Held |

## The failures

**Run 1.** The new users' `EXEC`s began with a read, so the checker took them for reads. The repeats after a chain's
restore also did not expect `IDEXPIRED` for a UUIDv7, which the manual prescribes. Both were mended.

**Chains' times (runs 2 to 4).** The checker ordered a transfer's stages by their chains' times, to the millisecond.
While some clocks are wrong, those times differ a little, which breaks no promise. A first allowance of 10 ms still
failed run 3 once. Now only a run with wrong clocks has an allowance, of the promised two leases. Within it the stages
must still fit every tag's order and real time, but the planted fault `late` passes. Other runs are checked as before.
The check's own author made this change, and nobody else has reviewed it yet.

**The last restore (runs 4 and 8).** Run 4 restored only the two chains that status first called lost, of five.
The script now restores each that shows up. In run 8 it restored three, and status was still not clean 90 s later.
The likely cause repeats in a separate script, also on `07516e4a`: a retired chain that is lost too keeps the restored
ones sealed, and cannot itself be restored. Only `--partial` opens them. `RESTORE=1` does not excuse that.

**Run 6.** A `SCAN` tour missed 128 of 1,000 keys while one node was paused and five of six still ran `f1a3a4a`, which
does not promise otherwise. And an unanswered `EXEC` applied all but its `FCALL`, just after the upgrade and before any
`FUNCTION LOAD` was acknowledged. That fits `Function not found`, which the model lacks. Neither is excused, so a run
with `OLD` can fail again in both ways.

**Late expiry (run 5).** A read showed a key 7.7 s after its deadline, in a chain that lost a member while the managers
had no majority. The checker only prints that figure. A separate script repeated it, also on `07516e4a`. The manual
says that a chain which only lacks a member expires keys even then. That holds only if the member had been removed.

## Planted faults

The self-test catches all 28. Planted in run 2's record, 26 were caught at once. `code` was not, since it had replaced
version 1 by itself; it now plants version 0, and is caught. `late` is within the allowance for wrong clocks, and was
caught in run 5's record.

## Not run in this form

TLS, `UPTIMES`, and the faults of `faults.py` that no run drew, such as `lasting`.

[A later record](independent-record-of-9a9ed2db.md) has TLS and `UPTIMES`, and a verdict on each group of promises.
