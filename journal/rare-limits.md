# The rare limits, in full

[docs/use/promises.md](../docs/use/promises.md#limits) names each limit in a sentence or two. Those below take several faults at
once, or a sick machine, and their exact conditions and reasons crowded out the limits that users meet. They all still
hold. The rules are those of [the protocol](../docs/design/protocol.md).

## Without a majority of managers, or without witnesses

- While the manager has no majority, a chain with silent members refuses these reads, since a silent member might be a survivor that the managers are carrying on with:
  - those of the keys that were being written when its *tail* fell silent, and then also scans and the feed, which read every key;
  - those of the slots that it was just handing over in a split or merge when its tail fell silent, if the other chain serves no reads either;
  - all, if three members are silent (two, with `replicas` 3 or 4), or half of the witnesses.
    A witness that has restarted during the outage counts as silent. A cluster with a lone manager has no witnesses.
- A chain that loses a member along with most witnesses, or most members along with half of the witnesses, waits until more
  return or are declared lost, even if every manager runs (M11).
- A chain that is about to be taken over by one or two members, when the majority goes, reads nothing until it is back (V7). That takes a majority
  lost within the few milliseconds, or at most the lease, between the bar and the view, just after a chain of four has lost two members, or one of five has lost three.
- While a manager is down, the others are a majority only together with most of their witnesses, which are up to 15 nodes (M3). A dead witness
  loses its seat after 10 s. If a manager and half of the witnesses go within that time, membership stays frozen until either returns, or an operator
  declares those nodes lost, and promise 4's 10 s count from then. The two cannot tell that case from one in which one of them has an old disk.
  The same holds if one of the two is cut off from the nodes, or has been away while most of its witnesses were replaced.

## Old and empty disks

- One manager on an old or empty disk loses no write. Nor do several, in whatever order things start: they wait, or raise an alarm. One case is left, and it takes all of these at once:
  - A majority of the managers has forgotten or missed a change, and so has everyone who answers them as they start. Either every manager's disk is old, and no witness
    that knows better runs at that moment; or most of the witnesses are old or empty too, or were declared lost. A lone manager has no witnesses.
  - No node that knows of the change has reported to the leader yet.
  - The members and witnesses that knew better have lost their disks too, or were declared lost. The [notices](notices.md#what-is-left) list the rarer ways.

  That chain then serves old values, and takes writes, beside its true successor. Nothing within reach can tell. The alarm comes when the first node that knows
  better reports (within 32 changes of leader). It stops the writes and reads of every member that reaches a manager. A rebuild then keeps the history
  with the higher view and sets the other aside, and asks for consent to that.
- A chain that was started again from old disks is halted if a disk returns with committed entries that the chain lacks (C5). Until that disk returns, nothing can tell, and old values are served.
  A halted chain serves nothing until an operator chooses. A copy cannot always show that an entry committed: if the chain went on from an old disk of the very same view, and not
  from folders that all showed as restored (I9),
  the entries of the copy's last second before a crash look like writes that were still in flight. They are then set aside in a file, which status names, and the chain goes on without them (C7).
  A chain remembers its last eight restarts from all of its disks, and up to 32 with those that did without one, or while a node is away.
  A copy from before that does not halt it. Unless a member can show that it has the same history, the whole copy is set aside.
  A write that was in flight while its chain changed heads twice is set aside only by a disk of the view that committed it.
- If *every* member of the current view loses its disk or comes back on an old one, the chain may restart without its newest writes. There is an alarm only if another node has copied them.
- The *current* view is what counts for promise 1. A member that was just removed, as slow, to even out load or for a cut that has just healed, is no survivor.
  If the rest die as that view is issued, the chain waits for an operator. Its copy is kept, and an operator can [start the chain from it](../docs/run/runbook.md#start-a-chain-from-an-older-copy).

## Damage

- Damage can cost keys whose own bytes are good. No wrong value is served, but their reads are refused until you [restore a backup](../docs/run/backup.md):
  - Every replica has lost a table that lies across them, and its [list of keys](storage-details.md#damage) cannot tell which it had: that is lost too, or was never written, or the node has lost over about a million keys.
    Nothing then says which keys had a newer value in it. If the chain's own records are among them, it can create and delete no key either.
  - The one good copy of a small value is on a node that has been away for longer than the log and the feed reach. Nothing then says whether the key has changed since. That copy is kept, so you can read it first.
- A chain waits for a damaged log that lacks a write with no good copy, unless another member shows that it never committed (D4). None can after `picket manager rebuild`, nor below format 9 if the chain
  has just restarted from that write. [Go on without that log](../docs/run/runbook.md#picketdamageunmended).
- A nearly full node stops once for each bad table, and [patches](storage-details.md#damage) it at the next start. For a table that cannot be patched it stops at every start, until you give it room or replace it.

## Slow nodes, networks and disks

These hold for what [stepping aside](stepping-aside.md#what-is-left) does not catch, and for every node before format 11.

- A stall is waited out if it is under twice the other nodes' own recent delays, if two nodes of the cell are already aside, or if a chain would keep fewer than three members.
  It is waited out for half a second more if a second sync gets past it. A node that is starved of CPU keeps its place if its peers wait for cores too, or if it uses more CPU than they do.
- A stock client's lost request waits 200 ms to be sent again. So does a forwarded one, before Linux 6.15.
- A replica passes a cold player's first read to the head, so one waits for up to 0.6 s if the head freezes just then.
- A [quarantined](../docs/run/runbook.md#a-node-is-quarantined) node's chains stay a member short if no node is spare. While half of a node's peers are short of CPU, it is not quarantined for being slow.
  Nor is a sick node while a fifth of the machines are quarantined already, or while most of its peers have trouble of their own. One lossy or slow link, or a loss of under 2%, is left alone.
  With much data, a slow node holds its chains up for ten seconds before it is taken out, and for a minute if it is short of CPU. One whose slowness comes and goes more often than that stays in.
- While half of a chain's members are short of CPU, a silent death costs its writes two seconds, where it otherwise costs one.
- A node whose network stalls for over half a lease looks dead, and is removed. It rejoins after three steady seconds, or longer if it keeps failing.
  A cut between two nodes stops the chains that they share for two seconds, and then costs one of the two its place in every chain ([journal](sick-nodes.md)).
- A planned stop holds its chains' writes for one or two commits of the managers (W5). If those take over 1.3 s together, as on a stalled disk, the writes get `UNAVAILABLE` or `INDOUBT`.
- A read that misses the cache gets `UNAVAILABLE` if the disk serves no read at all for 1.5 s. But a read of over 64 KiB, a scan, and a write's own reads wait for the disk. Once one has waited for 30 s, the node closes its connections, and again every 30 s while the disk hangs.
  That can hold their connection's replies for longer than 1.5 s. Each such write also delays other connections, by up to 10 ms.

## Restoring a lost chain

- Slots that it has gained since the last cut come back as of that cut, and so do those of a split whose two chains are both lost. The restore prints that time.

## Archives of early builds

- An archive in which `24e875b` or an earlier release stored changes, but never a cut, has the same files as one that has lost its cuts. So it fails `--check`,
  and a restore, which brings back all that it holds, exits with 3. If `picket archive` never printed `cut at`, no cut is lost. Start a new archive.
