# A noisy host, on purpose

**The decision.** `picket-lab drill NAME --noise SEED` stalls the cluster as shared hosts have, so that a drill meets a stall when we choose, and not in CI.
Every drill also watches its host, with a probe on each core. [docs/design/drills.md](../docs/design/drills.md#a-noisy-host) has the rules.

**The problem.** Three of five runs of CI were refused for one drill each, and the ends of their output could not tell the host's fault from the product's.
One was put down to the host and [was the product's](bugs/lossy_first_stall_blames_healthy_node.md).

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How to disturb | SIGSTOP, and a time before which no sync returns | Crowding the cores slows all processes alike, where a stolen core stops one dead |
| What noise excuses | A time limit grows by the noise inside its own span. Nothing else | A flat allowance would loosen the limits of runs that met no stall |
| What the host's stalls excuse | Only a healthy node's removal, within a lease after a stall of half a lease | Limits too: CI's claims would weaken just when its host is bad |
| Who sees the host stall | A thread pinned to each core, in a process of its own | A node's own count cannot tell the host from a bug. One goroutine misses a single core |

**The probes first ran in the drill's process,** and there they also waited for its clients. On three cores they saw 375 stalls of up to 217 ms in 73 s. In their own process
they saw 32, of up to 79 ms, in 292 s of the same drill (one run each).

**Not modelled:** the managers' disks, which the drills cannot slow, and a stall of the clients together with the cluster.

## Verdicts

The noise's seeds were fixed beforehand. Each run had `--seed 1 --load-of 8 --aims` and three cores, of a machine that other work kept at a load of up to 150.
That is a quarter of CI's load, and the build changed as fixes came. `moment` had 128 chains, `--rate 200 --no-aims` and a disk in memory. A dash was not run, for want of time.

| Drill | Noise 1 | Noise 2 | Noise 3 |
|---|---|---|---|
| `lossy`, `takeover`, `pause`, `feed`, `clock`, `full-disk` | pass | pass | pass |
| `kill`, `stutter`, `slow`, `blackout`, `sell-out` | pass | pass | – |
| `regions`, `survivor`, `chaos`, `partition`, `node-disk`, `manager-disk` | pass | – | – |
| `cut-link` | pass | – | **failed**, and passed once [mended](bugs/noise_cut_link_costs_both_ends.md) |
| `grow` | pass | – | **failed; open** |
| `moment` | **failed; open** | – | – |
| `flipped-bits`, `rot`, `repair`, `catch-up`, `overload`, `greedy`, `hot-key` | – | – | – |

No run lost a write or gave a wrong value.

**`grow`, noise 3.** Writes resumed 3.93 s after the majority's return, with 0.71 s of noise in that span. So the aim of 3 s was missed by 0.22 s, and the promise of 10 s was kept.
A manager led after 0.8 s, and removed the dead node 1.05 s later. The likely reason for that second: every process had been frozen just before the span, so the nodes called themselves
short of CPU, and a new leader then gives an unheard node a lease to report (M2). Under noise 1 the same step took 2.88 s, so three cores leave little room in any case.

**`moment`, noise 1.** With two nodes dead and no majority, every process was frozen for 800 ms. As it woke, one node refused two reads with `UNAVAILABLE`, for want of a lease.
The likely cause: such a chain reads on its arbiters' promises, these had run out, and a member with silent mates refuses at once, and does not wait for the renewal.
Both were refused about 0.1 s after the freeze, and no later read was. The claim that allows a refusal only for a dirty key is broken. The claim of 2 s failed too, with 13.3 s, but only because it counts
a refusal from the start of the outage. Neither claim has been changed.

## Without noise, on too few cores

`moment --chains 128` ran on three shared cores, where CI gives it eight.

- Twice `duringJoin` missed its staging and gave up. In the run whose logs were kept, the victim took 4 s to start, which is as long as its places are kept.
  The other had a second `moment` on the same cores, as the mutant of L5. Alone on them, that mutant was caught.
- Once writes resumed after 3.2 s, against the aim of 3 s, while a test ran on the same cores. Every other claim of that run held.

**Lines.** About 380 in the drills for the noise, the probes and the end of a failure.

## A stalled disk in CI

`TestFollowerBehindTheNodesRaisesNoAlarm` once waited its whole minute for a drain. The host was taking 1.1 of its three cores, and a bare sync took up to 3.4 s.

- **The first 44 s were the disk's.** One write of the leader's hung for 3 s, so it gave way, and the election took 19 s. A note's "closed pipe" is only its limit of 600 ms: the holder finishes, and answers the retry.
- **The last 15 s were [the product's](bugs/slow_commit_is_held_against_learners.md),** which is mended. The test is unchanged.
- **The 19 GB that came and went are most likely `audit/store`'s.** They were back within seconds of its end, a minute after the stall. A passing run from before files were shrunk had the same dip, of 16 GB, with no sync over 140 ms.
- **What stalled the disk is not proved.** At about that time the audit began to copy two nodes' folders, for its old disks. That episode took over 30 s, and 15 s in an earlier run.
  Nothing points to the shrinking of removed files, but no run has gone without it on so starved a host.

## The stalls

Every drill pins a probe to each of its cores, in a process of its own, and notes each stall of 50 ms or more. The simulator plays the same faults,
and excuses no removal. `--noise SEED` adds one stall every 1 to 3 s:

| Share | Stall |
|--:|---|
| 70% | One node or manager is frozen for 50 to 400 ms |
| 20% | Every node's syncs are held for 200 to 800 ms. The managers' are not |
| 10% | Every node and manager is frozen for 800 ms, while the clients go on |
