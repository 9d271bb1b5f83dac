# Dialling by name

**Problem.** Two faults, both found on real processes with a name server of the test's own.

- *A stale name stuck.* All processes restarted, the managers got each other's addresses, and DNS caught up 10 s later. No chain of 8 took writes 120 s after that.
  HTTP connections were kept by name. The wrong manager refused each note, and the retries kept its connection from ever falling idle.
- *A slow resolver kept a node out.* With the first of two name servers silent, every lookup takes 5 s. That counted against dials of 0.5 to 1 s, and ended with them. A restarted node had not rejoined after 90 s, in 4 runs of 4.

## Lookups

| Option | Verdict (reasoned) |
|---|---|
| Longer limits on dials | They are short so that an attempt made in a partition does not outlast it. Every failover would pay |
| A cache with a lifetime | Go's resolver does not give the record's own, and any lifetime prolongs a stale answer |
| Always use the last answer, and refresh behind it | A one-shot dial would go to the old address though DNS is well |
| **Look up at every dial, apart from it. After 100 ms, or on failure, use the last good answer** | Chosen. With a healthy resolver nothing changes. With a sick one, each dial still starts a lookup, so a moved name is followed |

A host has one lookup at a time, so a silent resolver ties up one goroutine for each name, however often we dial.
"No such name" drops the last answer: the importer's source and S3 have no check of identity but TLS, and a withdrawn address may be anybody's.
A command dials only once, so it waits for a name's first answer before its time limit begins (`transport.AwaitName`).
Answers are not kept on disk, so a process that starts while DNS is wholly down waits for it.

Go's dialer cannot be given addresses, so `dialAny` tries a name's several itself, 150 ms apart.

Measured, one run each on real processes: with the first of two name servers silent, a node and a manager were restarted, and all chains were whole 10.6 s later (two lookups of 5 s in a row: the managers' names, then the nodes').
The run with the stale names, which had failed, now holds.

## Connections that reached the wrong process

We went through every connection that is kept.

| Connection | How it ends |
|---|---|
| Raft, links between nodes, forwarding, copies, backups, a witness's notes | The greeting names who is meant, and the wrong process hangs up. That was so already |
| A manager's notes, and commands | **Stuck.** Now dropped after a refusal |
| `status`, which `picket archive` polls for months | **Stuck,** since any manager answers it. Now dropped after any answer |
| Asks and bars to an arbiter | **Stuck,** since the wrong one answers with no views. Now dropped after such an answer |
| A node's streams to the managers | Two that reach one manager displace each other, and redial. If the names are merely swapped, the node hears every manager, and the streams stay. But it asked for its briefing (L6) only at its leader's *name*, which by then led to a follower. It now asks all of that leader's peers |
| The Go client's | Another cluster's node is dropped (I7). Another node of its own serves every key, but may answer `MOVED` with the very address that was dialled. **That stuck,** and now drops the link |

Rejected: no keep-alive at all (measured to mend the first fault, in 0.9 s; but a TLS handshake for each note and each ask), and closing whatever connection's name has changed
(a name that goes stale *later* would then break connections that are right). The right process may refuse many calls a second too, so a connection is dropped at most once a second.

Only the first row marked as stuck was seen on a running cluster. The other three were found by reading, and each has a test.

## Independent testing

Sixteen goroutines of the Go client bought and read about 1,000 times a second, while all five nodes were killed and came back on each other's addresses. The client's names stayed stale for 18 s.
In one run no call failed, no read was wrong, and each goroutine had one slow purchase, at the restart.
