# One design for the commit, and for stepping aside

This was reasoned from the measurements below, and written down before any code, so that the parts were built to one set of rules. Each part's own entry says what became of it.

## The problem

- A prototype with five synced copies carries the peak at 1.7 µs an operation, and Picket takes 13.4. With Picket's marks and questions, the same lean code takes 1.75 times as much:
  a key is dirty for several hops, so a node asks 7,000 questions a second, where the prototype stops for a dirty key 25 times.
- On 21 machines a typical write took 48 ms, where three hops and a sync would take 11. One stalling disk held writes for 13.7 s.
- The brief rules out a quorum. The tail commits, only after every member has synced, and a dirty read can always ask the tail.

## The options

| Commit | Hops | A key is dirty | Judged |
|---|--:|---|---|
| Today: entries and marks go down the chain | 5 | From a member's own sync, for up to four hops and the slowest disk | Stays for regions, and until format 11 |
| The prototype: anyone commits on five marks | 3 | For one hop | **Unsafe beside questions.** A has five marks and shows the new value. B asks the tail, which lacks one mark, and then shows the old value |
| The same, but a tail that has marked holds its answers | 3 | For one hop | Safe, but one frozen member then blocks dirty reads, and the tail no longer commits |
| Each marks at its own sync, and tells the tail | 3 | Until the slowest disk has synced | With 30 ms stalls the prototype's reads then waited 33 ms, unless they asked |
| The tail gathers the syncs, and then asks for marks | 5 | For one round trip | Two hops more than needed |
| All hear of the syncs, and then each marks and tells the tail | 4 | For one round trip | The first choice. But a round brings a chain about one entry, so hints would be 20 records beside the 12 that do the work |
| **Each marks on the next common round after its sync, and tells the tail** | 3 | For one round trip, unless a disk misses the round | Chosen. Reads then ask the tail, as now |

The last four differ only in *when* a member marks. Safety needs only that it has synced first. So there is one rule, and the timing is a policy that may change from entry to entry.

## The rules of the commit

**The shape is data.** A view says whether it is a *line* or a *star*, so its members agree, and the shape changes only with a view. From that, each member knows who feeds it,
whom it feeds, whose marks it gathers, and who gets its own. In a line those are its neighbours. In a star the head feeds all, and the tail gathers from all. One loop serves both.

| Rule | Becomes | Its mutants |
|---|---|---|
| V4 | A member takes entries only from its feeder in its newest view, and only if they continue its log. **A proven member may have to truncate,** since a new head may hold less than it does. That head never marked those entries, and has left their view, so they can never commit | Take entries from an old head; never truncate; truncate without a conflict |
| W2 | A member sends entries to those whom it feeds, without waiting for its disk | |
| W3 | A member's mark is the lowest of what it has synced, what it has made dirty, and the marks that it gathers. The tail commits up to its own mark. A mark counts only in the view that it names, and none is sent until it covers that view's marker, and L3 allows | Leave out one member's mark; mark before the sync; send before making dirty; count a mark of an earlier view; mark entries that do not match the head's; skip L3 at a middle member |
| W4 | As it is. Only the tail says what has committed | Commit on five marks at another member |
| R1 to R3, R6 | As they are. Nothing commits without the reader's own mark | |
| R4, R5 | A truncation lowers the member's mark, takes the lost entries out of the dirty set, and starts waiting reads over | Keep the mark, so that the new entries are never made dirty |

**When to mark (policy).** A replica marks as soon as it is told of its sync, so the policy is only *when its node tells it*, and the protocol knows nothing of beats.
A quiet node tells at once, so a lone write takes three hops. A node that is busy with reads tells on the next common round, just after a turn's reads. The tail takes marks between its beats, and sends
the commit at once, and a member takes that between its beats too. With links under half a beat, the commit is back before the next turn's reads. Otherwise a read that finds a dirty key asks the tail, as now.
Common beats make the five marks fall together, and nothing else.

**To check before building:** whatever in C3, C5 and D4 takes one member's log for a prefix of its predecessor's. Logs of one view are still prefixes of its head's, and a member that lacks an entry still proves that it had not committed there.

**To measure first:** the round trip to the tail between real machines was about 4 ms, or two beats. There, lazy marks may lose to marks at the sync with R6 for a whole node. Both are policies under the same W3, so time both.

## The rules of stepping aside

A trial of 200 lines took an 800 ms stall's slowest write from 815 ms to 83, and to 63 with one unsafe change. With a fixed threshold on one busy disk, it made 56 departures for six stalls.

| Rule | Says | Its mutants |
|---|---|---|
| A1: Late beside its mates | The measure is an *echo* between nodes, whatever the shape. It takes the path of an entry: the link, the receiver's turn, a sync of its log, and the link back. So it covers disks, CPU, pauses and loss alike, as head, middle or tail. A node is *late* for the time since most of its peers answered an echo that it has not, less any distance between regions. Disks that are slow together make nobody late, and an asker that is itself slow finds all alike. No safety rests on echoes, and an idle cluster pays next to nothing for them | Judge by a fixed time |
| A2: A node, not a chain | Nodes report who is late. The manager acts on a node's own word, or on that of two others that are not late themselves, and in one batch for all its chains | Believe one accuser |
| A3: Ask first | Only a view takes a member out (V1), and it hands its promises back only as it adopts that view (L3). Nothing on that path waits for its disk or its owner. A frozen member cannot hand back, and so still costs a lease | Hand back before the view |
| A4: The floor | The view keeps three proven members, or `min-replicas`, in two zones, so V7 needs no bar. If a late member would have to stay, nobody leaves. A cell has two nodes aside at most, and a region keeps its last member. A death below the floor takes any learner back | Go below three |
| A5: A head keeps its replies | As a learner, it replies once it is fed *that very position* as committed, and W5 is met. If a committed entry displaces its own, the write goes to the new head. A snapshot or the deadline makes it `INDOUBT`. A reply with no effects runs again | Reply by the sequence number alone |
| A6: W5 stays whole | Its clause marked † stays, which the trial dropped. The head may ask the manager while the marker travels, and one question serves all of a node's short chains. With no majority nobody leaves or returns, so a chain that is short by choice refuses writes | Drop † |
| A7: Return | A learner returns once its syncs have been quick for its term, which starts at 1 s and doubles. The manager keeps the strikes. An idle learner probes its disk. A node that stays aside for `node-wait` is replaced. Clients go on using it | Return at once |
| A8: No wave | In a star only the head and the tail have a place, so a newcomer may join before the tail, and nothing is evened out for a minute | Let a newcomer be the head |
| A9: Proof of an exit | A watcher that has seen the node's exit hands back its promises, and names the process by its random number (L9). A refused connection, a reset or a stopped process is no proof | Take a refusal for proof |

**Notices (M11) stay whole.** A member that steps aside still runs, so its view needs a notice: one more commit, and a sync at the witnesses. A view that opened only on a hand-back would need none, but it is a second way to open a view,
and a frozen member would then stop its chains until a third. So the notice is made the waiting time. It is posted at the first report, and the view follows only if the node is still late once it is stored. A false alarm then costs no view.
A witness that is itself late is never needed, since most witnesses are enough.

A1 replaces the thresholds for disks, pauses and lossy links, and most of quarantine. Silence (M2) stays, since it needs no entry in flight.

**A9 was built as L13.** The operator kills the process that they started, so the *watcher* is the node's child. It does not wait on a pidfd, as we had planned, since that tells only once
the node's memory has been freed. [proof-of-exit.md](proof-of-exit.md) has what it rests on instead, and how it outlives the node under systemd and in a container.
