# Reading the code for the first time

The request path was rebuilt so that a newcomer could read it, and its authors cannot judge that. So a reader who had not seen
the code started from the README, and traced a purchase and a dirty read from the socket to the reply. This is one reader's
account, not a measurement. No behaviour was changed.

## Where the reader stopped

| Where | Why | What was done |
|---|---|---|
| `architecture.md` | It said where the protocol starts, but not where a request does | It names `conn.serve`, and draws a write through the packages |
| `replica.Write`, `w.Execute`, `host.Append` | Each is an interface, and what implements it is in another package | A table of the interfaces that join the layers |
| "execute is W1", "releaseReplies is W4", "R1's check" | A rule's number stood in for a sentence | They say what happens, and then cite the rule |
| `conn.serve` | "Reported on" and "batch" were used before they were explained, and `case err == nil` means that the buffer is empty | Comments |
| `stranger`, `runOwn` | Neither name says what it is | `unauthenticated`, `loginTimeout`, `runSessionCommand` |
| `Pipeline.Submit` | Nothing said where a request leaves for the replica | It points to `startHeld`, which says where a call may go |
| `readsArrived`, `JustNow` | A time that is usually "not yet looked at", with no reason given | The reason: clean reads never look at the clock |
| `Pipeline.admit` | Setting `p.hot` pauses the whole connection, from another file | A comment at the place where it is set |
| `Gate.Admit`, `Gate.touched` | Three conditions with no names; a hash table that was not called one | Each condition is named, and `touched` is called the dirty set |
| `ticket` | It is one thing for a read, and another for an append to the log | `Host.Append` says so |
| `isCurrentFor`, `onQuestion` | The hardest steps of a dirty read had the densest comments | Rewritten in whole sentences |
| A TXN's "receipt" | Used in the code, and missing from the account of a write | Defined in both |
| "Mate", "map", "witness" | Used by the rules before they were defined, or never defined | Added to the protocol's words |

What helped most: the diagram at the top of `pipeline`, the rules above `lane`, and that every event in `chain` ends in one `advance`.

## A second reader, after fair shares and standstills

Another reader who had not seen the code made the same two traces from `architecture.md`.

| Where | Why | What was done |
|---|---|---|
| `architecture.md` | Its steps named no function between `Submit` and the replica, none for a clean read, and not the tail's file | It names them |
| `Replica.Receive` | R6 is safe only if its time was read after the message came. That took three packages to find out | The comment demands it |
| `credit` | It is room for a reply on a link, and at the tail it was dirty reads less writes | The tail's is `paid` |
| `call.Execute` | It does not say that returning no effects undoes a request, or what the fence stops | Comments |
| `note.ID<<16 \| slot` in `Submit` | A link's detail in the middle of every request's path | A comment |
| `c.step > readInPieces` | It rests on the order of the constants | A comment says what is kept |

Left alone: `room` is a size and also, by comparison with `resp.Small`, the flag for "large". That is tested in many places and named in none.

## A third reader, after impatient clients

The same two traces, and then all of `server`, `resp` and `eventloop`. [Fair shares](fair-shares.md#the-size-of-the-code) has what that did for their size.

| Where | Why | What was done |
|---|---|---|
| `architecture.md` | A write's steps left out the window, at which it may wait longest, and named no function after `Execute`. It said that a reply of over 64 KiB is streamed, which was no longer so | Mended, with the way back for both requests |
| `p.first`, `l.first` | One letter told the reply queue from a lane, often in one condition | The queue has a `front` and a `back` |
| `Pipeline.Advance`, `Pipeline.advance` | One capital told all lanes from one. The second also set three alarms, and unblocked the lane in its loop's header | `advanceLane` and `setAlarms` |
| `room <= resp.Small` | The flag for "large" that the second reader left | `call.large` |
| A dirty read is "reported" | That was said to mean that its outcome is back, but it has not run yet | The comments say that it has only been admitted |
| `readAtDisk` | Purchases go through it too | `sendToDisk` |
| `makeRoom(c, nil)`, `route(l, c, c.following)`, `call.since` | A nil that is safe for a reason in another file; three arguments for one; a time of what? | The real pool, `route(c)`, `asOf` |
| `conn.refuse` | Every error's path led to `multi.go` | It is in `conn.go` |
| `if p.countError(reply); p.first == nil`, and about 25 like it | An effect hid in a condition | Each is on a line of its own |

Left alone: "forward" is what a node does with a client's request, and also what `chain` does with an entry. And `pipeline` asks in about twenty places whether its connection is another node's.

## Names

Older entries of this journal may use the old ones. Files on disk, JSON keys, metrics and log messages keep their spellings.

| Was | Is |
|---|---|
| tenure, of the `Gate` | generation |
| spool | `OutputBuffer`, as Redis calls it |
| notary | `noteReplicator` |
| holder, of a manager's note | acceptor, since like one in Paxos it keeps the highest that it has been sent |
| guest | `subscriber` for a node's stream at a manager, and `Access` for who may use a port |
| recollection | `MapSummary` |
| birth, unborn | bootstrap, bootstrapping |
| crowding, in placement | colocation |
| crowd, in the hot-key drill | `readerPool` |
| turns | `semaphore` for a limit on concurrent work, and `withPrefix` in the checker |

## Left alone

- `startHeld` is the hardest function on the path. Its conditions follow the rules above `lane`, but not one for one, and untangling them is more than a change of names.
- `call` and `lane` each name different things in different packages. Each is explained where it is declared.
- A benchmark job still takes "turns", since that is the key in its JSON.
