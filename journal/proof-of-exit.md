# A crash needs no lease

**Decision (L13).** Each node starts a watcher. When no thread of the node can run again, the watcher tells the node's mates, which drop their promises
to that process and report it as stopped. The slowest write after `kill -9` fell from about 950 ms to between 105 and 175.

## The problem

A killed node's mates knew within milliseconds, and the views were out in 50. But a view opens only when the promises to the lost member have expired (L3),
and pipelines spread that second from its chains to the whole cell: 942 ms for the slowest write on nine nodes. A refused connection cannot end a promise,
since a firewall says the same of a node that still serves. A lease of 100 ms would be as safe, but bare echoes between real machines took up to 262 ms.

## Who proves it

| Option (reasoned) | Verdict |
|---|---|
| A parent that waits for the node | The operator kills the process that they started, which would be the parent |
| The next process, once it holds the folder's lock | Needs a restart, which takes a second. A copied folder has a lock of its own |
| systemd's `ExecStopPost` | Only under systemd, and only after the process has been reaped |
| A last message that the kernel sends at the close | A corked socket sends by itself after 200 ms, and a FIN is not authenticated |
| **A child, from the same program** | Chosen. In a container the first process takes all others with it, so there a small init runs the node below itself |

The watcher has the node's arguments neither in its name nor as its own, and no file but a pipe, a page and the node's folder in `/proc`. The node sends it a *will*
whenever that changes: its mates' addresses, and what its own hello would say. So the mates make the same checks of cluster, copies and certificate.
It ends two seconds after the node at most. A node that stops in order dismisses it, so that a cluster which is being stopped keeps its views.

## What is proof

We meant to wait on a pidfd. But the kernel frees a process's memory first, and only then closes its files and reports the exit.

| From SIGKILL of a process with 4 GB in small pages, three runs | ms |
|---|--:|
| Until its parent's wait returns. A pipe, a pidfd and its sockets tell no sooner (reasoned) | 735, 747, 821 |
| **Until the proof** | **3.4, 6.0, 8.7** |

So a real node would have waited out most of its lease anyway, and no test with a small one would have shown it. The proof now has two parts.

1. **A bell.** One thread, which never ends by itself, holds a robust futex in a shared page. The kernel marks that before it frees any memory.
   `PR_SET_PDEATHSIG` comes as early, unless its thread happens to be the one that frees the memory.
2. **Every thread is exiting,** by its flags in `/proc`. The bell alone is no proof, since another thread may still be sending a reply.
   Or else the pipe has closed. That covers a node which starts itself again after damage, and a system whose `/proc` has no flags.

A wrong guess: that a pipe may close before the last thread has stopped. Threads share their files, so it closes only after the last.
It is still no proof without the bell, since a stray `close` would look the same.

## What can act afterwards (reasoned, and simulated)

| | Why it is harmless |
|---|---|
| A reply in flight | It was made under the lease, before any later view opened |
| An entry or a commit in flight | As after a hand-back: it names the old view |
| An ask in flight | It would make a new promise, and cost the whole lease after all. So a mate that has the proof ignores it |
| The next process, or one on a copied folder | It has another random number |
| The promises that the dead process gave | They still count, and the next process assumes them |
| A thread that waits for a dead disk | It is not exiting, so there is no proof, and the lease runs out |

## The manager

A reported exit counts as a restart does, so its view needs no hearing and no notice. That holds only while three members stay. Otherwise a crash of the whole
cluster could shrink a chain to one member with no witness, and with `min-replicas` 4, C3 would fence members that still serve reads.

**The simulator found a hole in M11.** Such a view has no notice, so a later leader must hear a running member. But it counted a restarted node as heard, before that node had a map
and showed that its member was gone. Managers that had been rolled back then used the forgotten view's number again: in 2 of 3,000 stories with proofs, and in none of 3,000 without.
One of the two needed no proof, only restarts. A leader now counts only the member's own incarnation, and the 3,000 pass. That is too rare for a mutant, so it has a test of the planner.

## Measured

Nine nodes, three managers and `picket bench` shared three cores of a busy host, at 10,000 operations a second, with folders in memory.
The slowest write took 105, 129, 139 and 174 ms in four runs, and no read failed. In the quickest:

| After the kill | ms |
|---|--:|
| A mate has the proof | 2 |
| The sockets close | 21 |
| The leader has planned | 26 |
| The views are stored | 49 |
| The slowest write is answered | 105 |

## A second person's trial

On real processes of a busy host, with every read and write checked. Nothing was lost or stale, and no watcher was left behind.

| Tried | Result |
|---|---|
| SIGKILL, SIGSEGV, SIGABRT, SIGQUIT; a stopped node that is then killed; 14 crashes in a row | Proven, and no write over 180 ms. A process that dies before its first view has no watcher, and needs none |
| A core dump of 530 MB | The proof came once the file was whole |
| A node that is stopped for two leases | No proof |
| The watcher is killed, and replaced; or is stopped, and woken once the next process is a member | The new one proves the crash. The late proof removes nobody |
| PID 1 of a namespace, with each signal | The node's own exit code, or 137. Killing PID 1 costs a lease |
| A crash with no manager majority; of all nodes; of three of five | Reads go on in the first. The last waits for its witnesses (M11), with proofs or without |
| A roll from e1856781 | A lease while some mate is old. Under 100 ms once all nodes are new, even under old managers |
| 21 faults in 46 s at 15,000 operations a second: crashes amid pauses, leavings, elections and lost packets | The ledger was right, and no request of the Go client failed |

**A node that starts again at once holds up only the requests that are sent to it.** It listened before it had opened its store. In the drill those writes took up to 693 ms, and all others 225.
Its client ports now stay shut until then, and in one run on a quieter host the slowest write of either kind took 94 ms.

No test failed if the bell alone counted as proof, or a closed pipe alone. Each now has one. The OOM killer was not tried: it sends SIGKILL.
The slow log could name nobody for a write that had waited out a lease, since the node forgot a peer once that was removed. With that mended, 51 entries of 51 named it.

## What stands in the way

- **The rest is the view change:** two reports, two commits of Raft, the marker and W5.
- **A large process's sockets stay open while its memory is freed.** Its chains have moved on by then, but a request that was sent to it waits until its sender looks for a failover:
  300 ms in the Go client, 400 in a node that forwards. A third process that shares the memory would put the freeing off. It needs assembly, and `ps` would show the node twice.
- **What kills the watcher too costs a lease:** `docker kill`, a cgroup that is killed whole, a process group.
- **A crash earns no strike,** since the member is gone before its mates' complaints count. A node that keeps crashing costs one quick failover each time.
- systemd and Docker were not run. The unit passes `systemd-analyze verify`, and its filter allows the calls that set the watcher up.
  Tests cover the signals that systemd sends, and a first process in a PID namespace.

It took about 720 lines, and 550 of tests, story and drill.
