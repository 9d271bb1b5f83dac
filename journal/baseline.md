# The baseline

**Commit `b73c677`** is the first that did everything end to end: the whole protocol, real processes and disks, five stock
clients buying an item, and `picket bench` with a correct ledger through a killed node and a killed cluster. Later versions are
measured against it. It kept the log inside Pebble, had no cache but Pebble's, and was not tuned at all.

All figures are **measured**, with 400 chains on five nodes and the generator on one 32-core virtual machine.

| | Baseline | Now (`5ecce1a`) |
|---|---|---|
| Load offered and carried | 50,000 operations/s | 625,000 |
| Operations per second of server CPU | 6,398; 5,785; 6,668 | 45,840; 45,702; 44,804 |
| Read p99, ms | 10.0; 10.9; 8.0 | 6.2; 4.2; 6.8 |
| Write p99, ms | 9.7; 24.9; 6.6 | 20.2; 14.8; 22.1 |
| Rounds of view changes, with no fault | 0; 164; 28 | 0; 0; 0 |

Three runs of 12 s each, old and new in turn, under the newer generator; every ledger was correct. That is **7 times** the
operations per CPU second, at 12 times the load. The loads differ because the baseline cannot carry the peak: on a busy
machine it levelled off between 90,000 and 100,000 a second, on 14 cores. Since a busier node batches more, part of the gain is the load's.
The baseline was not within the read limit even at 50,000, and its highest rate within the limits was not searched for.

Around that commit, `picket dev` was ready in 1.3 to 1.6 s, and idled at 0.34 to 0.47 cores and about 330 MB.

    git worktree add ../baseline b73c677 && go -C ../baseline build -o picket ./cmd/picket
    make build && SERVER=../baseline/picket bench/measure rate=50000 && bench/measure peak

`picket bench`'s flags and JSON have not changed since. One meaning has: until `c4e5af5` it overstated throughput under overload.
