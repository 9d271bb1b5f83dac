# What `f1a3a4a` fixed

These are the fixes between `622ca45` and `f1a3a4a`, in the words of that release. Later releases have replaced some, above all those of refusals, clocks and old formats,
so go by the manual for what holds today. Most have a file in [bugs](bugs), and [first-bugs.md](first-bugs.md) has the others.

- A replica that is added during `picket purge` no longer gets erased data into its log.
- While a chain's time may be far behind, writes to what has a deadline, and its `TTL`, get `TRYAGAIN`. A rental that had run out could pass a `REQUIRE`.
- A claim waits up to 15 s for a unit that may be refunded, unless it holds other transfers up. The example shop does not call such a unit sold out.
- No replica is moved while a scrub has found its chain's replicas to differ with no majority. Each also writes its copy to `aside/`.
- `TAGSCAN` and `TAGEXPORT` serve a player whose keys are clean while the tail is silent. `picket status` names a manager whose disk is full.
- A node that returns with a damaged log after many restarts of its chain sets that copy aside, and rejoins.
- A chain that has restarted from an old disk no longer halts for a returning copy that has only changes of view beyond it.
- A hash that an earlier release's expiry left with a wrong count is mended: each chain reads its hashes once in the background, and again after a restore. A claim that a failover has delayed still waits for a unit that may be refunded.
- `picket status` says when a chain cannot trust its clocks. It then shows no TTL of 0. A head that joins or starts after they have jumped holds back too, and one that has only heard two against two starts no rental.
- Replicas move off a nearly full node when another has room. Status names the chains whose replicas share a machine. `picket manager rebuild` returns beside a lost chain.
- The Go client gives up a connection that dies amid a long request after 10 s, not 150, and one that dies under large writes after 2 s.
- A manager that was down during a second `manager replace` follows the replacement. Commands and new nodes take no lone manager of another cluster, however its address is spelled.
  While just one manager is up, and `--managers` names proxies, `picket backup` must be given that one alone.
- A head whose memory is used up slows other nodes' requests even while a large reply waits. The TypeScript example retries at a node that has too many clients.
- A cluster that is started from disk images, on addresses of its own, sends no client and no node to the original. A manager's `manager.json` and `applied` have checksums. A bad page of its `raft.db` is an error that says what to do.
- A replica that a scrub finds to differ from most others sets its copy aside and fetches theirs, and the alert outlasts a restart. Mending a log sets aside the entries that it cuts.
- A value or key with no good copy no longer blocks its chain's repair, and former members keep their copies while a chain has damage. A very large key is mended in pieces.
  Neither a restart, a bad table nor a damaged log makes a node let go of the last good copy of a value, and deleting a field costs no more of a damaged key. A drained or replaced node is asked for its keys and entries, and the log is searched too.
  `picket node drain` calls no node empty while another reports damage, which a node now does from the moment of a restart.
  A table that is missing at a start costs only its own keys, up to about a million. Damage to the feed or the manifest is counted, and starts a scrub.
- A nearly full node catches up on deletes without filling its disk, and starts quickly, even with no byte free. Each node keeps 4 MiB for that, in `data/ballast`.
- A node notices a bad last frame of its log even after a power cut, and two bad frames in a row. Each group of writes takes a second, small sync for that.
- Damage to a table's deletions of ranges is mended in seconds again. A node that was rolled back reports no false damage to its log.
- Status, `picket verify` and the runbook say to give up the folders of several nodes one at a time, since they may hold all of another chain.
- Scans and `DBSIZE` go on while a chain's tail is silent in a view that has not opened, if no write was under way.
- A chain that has restarted from one or two disks starts no rental until another node bears its head's clock out, and status says so. Nor does one whose clocks have just jumped back together.
- With `min-replicas` above 1, a chain restarts after a power cut with all of its disks, and not only those that have its last write in flight. Status calls no chain writable that waits for a hung disk.
- The feed shows a stream that is empty from the start, and so its deadline. A scrub or `picket verify` no longer has a replica wait for the disk under its lock.
- A node notices a hung disk while it only reads, or one that hangs only in reads, and closes its connections after 30 s of that.
- The feed does not loop from `OLDEST` at a block that is bad on every member. A new replica does not replay what a purge has removed.
- Damage is never served: not from a blob file that is cut short or lost, nor after a compaction. A purge beside a sweep keeps every receipt.
- A bad block [costs only its own keys](../docs/design/storage.md#damage), for which each table has a `.keys` file.
  Files that are cut short or removed, and lost marker files, neither stop a node nor set its data aside.
- The EXPIREs, GETDEL, SPOP, sweeps and catching up no longer [fill a disk](../docs/design/storage.md#a-full-disk). Those commands get `NOSPACE` once half of the reserve is gone.
- From format 8, a late `restore --chain` learns how each pending transfer ended, and no late delivery runs again after it. The chain [stays sealed](../docs/run/backup.md#restore-a-lost-chain) while another is lost, until that is restored too or comes back.
  The chains that a partial backup lacks stay sealed unless `--empty` names them. `restore --check` finds that an archive's newest recent changes, or its `count/`, are missing.
  `restore --chain` takes a cut that the archive stores as it starts, and fails if the chain opens before its list or its `--erase` is done. A second lost chain lists again those of the first one's transfers that concern it, and settles its pending ones as the first has found them to end. A repeat of a transfer that had waited for another restore gets its outcome, not `IDREUSED`.
- `picket archive` sends a request again if S3 is silent for 30 s, `restore` after a minute, and `backup` after five.
- After a crash, `picket feed` starts on a line of its own.
- `picket import` misses no key of another Picket whose heads move, and notices members that a client has swapped in a half-filled key.
- `picket verify` exits with 3 if a replica is away, and has no node emptied that could copy another chain's odd replica. The next head finishes a large `restore --tag`. An archive finds its managers through the nodes, and one frozen node no longer slows its rounds. `picket feed` reloads `--tls-ca` on SIGHUP.
  `restore --tag` lists no transfer that moved nothing. A large one asks for its room first, and may then use half of the reserve. A node that heads thousands of chains gives a cut.
- `picket import --replace` replaces a key of another type at one instant, or lists it if it is too large for that. An import refuses a Redis replica that is out of touch with its master, and a cluster whose masters disagree after a failover.
- An archive that has lost `cuts/` and `count/` fails `--check`, and restores with exit code 3, also with a later `--to`.
- A chain that is restored twice from one archive lists its transfers with a chain that was restored in between, and keeps their IDs spent.
- `restore --tag` prints its list before it changes anything, and marks each transfer of which either player has been restored since. It needs `--partial` while the other player's chain cannot be read.
- An unfinished `restore --chain` can give way to one from another backup, with `--start-over`.
- `restore --tag` also lists the transfers from before its cut that another restore of the player has undone.
- `restore --chain` marks each transfer whose other player has been restored since.
- A restore exits with 3 if missing recent changes may hide an erased player.
- `picket import` notices a slot's move that was taken back, reads another Picket again for `--replace`, and knows whether a killed run had sent a key's first part.
- The feed has the right deadlines after a restore, does not loop from `OLDEST`, and outlasts one wrong clock, even a sole survivor's, or a step back of them all. `picket purge` waits for copies that are coming in.
  A restore that an earlier release's command left unfinished must be finished with that command.
  While two releases run side by side, they may show the changes within one entry of the feed in different orders.
- No node destroys the last copy of an acknowledged write ([rule C7](../docs/design/protocol-recovery.md#repair)). Nodes that start on older disks keep them. A disk that returns with more than its chain has halts that chain,
  or has its last entries [set aside](../docs/run/runbook.md#deal-with-writes-that-were-set-aside), which status reports as a problem.
- A member or a spare whose disk hangs is replaced, also in a chain of three. A repair prefers a node with room. A drain that would make replicas share a machine is refused, and so is `restore --chain` beside an older copy.
- A halted chain refuses reads too, and so does every chain during the managers' alarm.
- `picket manager rebuild` asks for `--accept-loss` for a chain that takes no writes and was down or short of members, even if former members have copies.
- A chain goes on if its other members die while one is being moved or replaced, or if its head dies just after a restart of all. During a replacement it has one member too many for a moment.
- While a member is silent, only the keys that were being written are refused, and a member that has just joined passes its reads on.
- A TRANSFER that has moved goods is never answered `TRYAGAIN` or `IDEXPIRED`, is not delivered again once settled, and runs its home steps in order.
  A ledger line that does not fit its stream goes to `KEY:unclaimed:ID`. The away half waits half a second for goods that may be refunded, and says so if it gives up.
- A write sees no field past its deadline, however many are due. One that depends on a whole hash with over about 8,000 due fields waits until they have gone. Expiry counts toward no request's limits, and passes over a damaged key.
- No TXN, TRANSFER or TAGERASE can stop or crash a head. A request ID that is not a UUIDv7 counts toward the 8 MiB once for each hash tag.
- From format 8, a disk that returns with an acknowledged write which its chain lacks halts that chain even if no write followed, unless its node crashed within about a second of it.
- A halt outlasts any number of restarts. A copy that is too old for its chain's record of restarts, or is of the history that a rebuild gives up, is written to `aside/` before it is replaced.
- From format 8, a chain of a large cluster that loses three or four members goes on with every manager and five or six witnesses, where it needed half of the witnesses.
  In exchange, reads beside a silent member need about two thirds of the witnesses while no manager at all runs.
- A chain that has just lost a member acknowledges writes once the managers have stored that it went on, which takes one more commit of theirs.
- Leases no longer depend on how fast a time daemon slews, or on a fine clock source.
- From format 7, a `WATCH` does not outlive the restore of its chain.
- go-redis, named or not, gets a `TRYAGAIN` with no reason where one with a reason would have it repeat the applied writes of a pipeline, or a read that a TXN is behind.
- A pipeline's writes on one slot get `TRYAGAIN` behind one that does, and so do the reads of their keys, so a client's own retries keep their order. `TAGERASE` first waits half a second for a pending transfer.
- That order also holds behind a `MOVED`, behind a `TTL` that the clocks leave in doubt, and as a node that has just started gets its map. It covers a `TRANSFER`'s take, and pipelines that are long or slow.
  Where it cannot be kept, after a link between nodes has broken, the writes get `INDOUBT`.
- `picket feed` goes on trying a new CA if its nodes are away at the SIGHUP.
- A pipelined read no longer misses a refused write behind thousands of others.
- A pipelined read gets `MOVED` behind a write on its slot that does, also as that hint ends.
- Below format 8, a node forwards one connection's writes on a slot one by one to a head of an earlier release, which could let one pass another that it refused.
- On a saturated connection, a `TRANSFER` waits half a second for goods that are held, so that the slot's other writes are not refused behind it.
- A pipelined read also gets `TRYAGAIN` behind a refused `TAGERASE` of its slot, and so do `TAGSCAN`, `TAGEXPORT` and `OUTCOME` behind a refused write that they would miss.
- So does a read of the keys of a `TRANSFER` before it that has found its goods held.
- A member that has restarted while the managers have no majority has another serve its scans.
- A node that has just started holds go-redis's requests until it has its map.
- A transfer that is damaged on every replica no longer holds up its chain's others.
- A `MULTI` that undoes or reads the same data again and again is refused, where it could hold up its chain's writes for half a minute or more.
- `OUTCOME` no longer takes the refusal of a TXN with no hash tag for a transfer's.
- If most clocks jump ahead together, [expiry waits](../docs/use/expiry.md#wrong-clocks) for up to an hour.
- Every port, command and folder checks [whose it is](../docs/design/protocol-managers.md#identity). A reused address, a manager without `--peers` or a copied disk could mix two clusters, or give one two leaders.
  Admin commands now refuse a `--managers` list that leads to two clusters, and a node refuses data that may be another cluster's.
- The Go client stays with the cluster that it dialled, so dial again after a restore into a new one. Its calls heed short deadlines and leave a silent head, and an unknown error no longer ends a doubt.
  A call that is in doubt matches no error that says it applied nothing.
- The Go client sends large requests over a slow uplink, and waits for a write that runs for seconds. `Follow` keeps up over a slow link, and beside chains that are down. Transfers that are held up no longer hold up its other writes.
- A node went on dialling a peer's old address, and a starting node answered `SCAN`, `KEYS` and `DBSIZE` as if it were empty.
- A leading manager whose disk hangs gives way. One that has caught up from a snapshot hands out the map, and takes further entries. Scrubs go on after every manager has been replaced.
- Nodes no longer stay halted after the managers that raised an alarm are gone. `picket status` names a manager that cannot vote, says what a waiting one waits for, and with no majority shows the nodes' newest views.
- Silent connections to a manager's Raft port could take gigabytes.
- The managers' log, their notes and a node's record of the map have checksums. One flipped bit could halt every chain, or cut each down to one replica.
- No command overwrites a file of a backup, behind a symbolic link or beside another command. `restore --check` finds damage to manifests, cuts and recent changes, and a folder that cannot be listed is an error.
- `picket archive` reloads `--certs` on SIGHUP, gets past damage to some members' feeds, and refuses to go on without a key of its backup.
- A restore finishes from slow storage, and carries on with its own cut of a growing archive. One that is refused leaves no chain sealed, and nor does a killed restore of a large player.
- `restore --chain` lists the transfers with a chain that was restored before it, and needs `--partial` for a partial backup. Many later transfers, `--erase` and other interrupted restores no longer keep it from finishing.
  It works after `manager rebuild`, and with one node whose clock is wrong. It exits with 3 while another chain is lost too, since that one may know of more transfers.
- A restore lists erased players, or crossing transfers, before it begins, and `--check --to` lists the players too. The missing chains of a partial backup refuse earlier UUIDv7s.
- An admin cannot keep an action out of the log, a reload keeps a certificate that works, a scrub's finding stands while the odd replica is away, and `picket dev` reopens its folder after `picket settings`.
- Shedding load could reorder a connection's writes.
- Busy clients could starve a replica's leases, and a node that caught up could use unbounded memory.
- Clients that gave up and sent their writes again could make a slow head collapse.
- A head that stopped on request answered `INDOUBT` to the writes that it had under way.
- After a restart of all, the last node to start could head all of its chains.
- `picket status --wait` could say that all was well just after a manager had stopped.
- `picket import` could exit with 0 with keys missing, stale or cut short, and could delete Picket's own. It now reads each key whole first, and refuses a Redis Cluster in which a slot is being moved.
- In the example shop, a name with a `}` could export and erase another player.
- Idle connections, readers of the feed, requests of many words and strangers' TLS handshakes could make a node hold gigabytes, or use up its open files. Blank lines and slow `MATCH` patterns could starve other clients.
- A `WATCH` that was too large left its `EXEC` unguarded. One silent member stopped `PICKET SCAN` and `PICKET FEED` at nodes outside its chain.
- `picket feed` syncs its output before its cursors, and its `--from` is now `PICKET_FEED_FROM` in the environment.
- The examples in Python and TypeScript could hang through a failover.
- A bit that flips in a cached value is no longer served. Two wrong clocks of five could expire keys early just after a restart.
- Slow readers of huge replies do not hold up replies of up to 8 MiB, and a MULTI with a PING works while `29d0b81` is being upgraded.
- Thousands of connections cannot take a node past its memory with requests of middling size, and an HTTP request closes its connection.

## What else that release brought

### Added

- Keys and hash fields [expire](../docs/use/expiry.md).
- [MULTI, EXEC and WATCH](../docs/use/multi.md), streams, and the rest of Redis's [commands](../docs/use/commands.md) for strings, hashes, sets and keys.
- [TRANSFER](../docs/use/transfers.md), for trades, gifts and drops across slots.
- A [change feed](../docs/use/feed.md), and listing, exporting and [erasing](../docs/run/erasing.md) one player.
- [`picket import`](../docs/run/import.md) copies a running Redis or Redis Cluster.
- A [backup](../docs/run/backup.md) is one instant across all chains. It goes to a folder or S3, compressed, and encrypted if asked.
- `picket archive` keeps every change, for `picket restore --to TIME`. One player of any size, or one lost chain as of about a second before its loss, can be restored into a running cluster.
- [Upgrades roll](../docs/run/upgrading.md), and can be rolled back until `picket upgrade`.
- `picket settings` changes every setting but the number of chains after `init` (`replicas` and `min-replicas` from format 6 on), and `picket node forget` forgets a node that is gone.
- A scrub compares the replicas on a schedule, and damage is mended in place from other replicas.
- SIGHUP [reloads](../docs/run/security.md#changing-a-secret) certificates and users, and the CA can be replaced without a restart.
- A certificate for Prometheus that can only read metrics, an alert for a stale archive, a log of who gave each admin command, and a Grafana dashboard.
- Commands find a running `picket dev` with no flags. The status page shows keys, disks and cache hits, and finds a key's chain.
- Builds for macOS, release archives, a container image, and files for Compose and Kubernetes. [Some have never been run](../docs/run/deploy.md#what-has-been-run).
- `--round`, which trades CPU for quicker writes on a busy node.
- A [guide](../docs/use/guide.md), and examples in Python and TypeScript.

### Changed

- A busy node slows its clients down, in fair shares, and refuses nothing for load. Large replies are streamed. The requests of a client that has gone are dropped.
- `--write-window` adapts to the latency of purchases, and writes that miss the cache fetch their keys side by side.
- After a power cut, a member that is still loading has a loaded one serve its reads, and the heads stay where they were.
- Peers' messages are received by the event loop, which makes a node cheaper. Blob files hold more garbage while the disk has room, and are rewritten less.
- A node that is asked to stop first sends its clients elsewhere. The Go client leaves a dead node as soon as its chains have.
- Chains keep a restarting node's places for up to `--node-wait`, so that it need not be copied afresh. It rejoins once it has loaded its keys.
- After a power cut, chains restart with the members that they removed in their last seconds.
- A cluster with much data evens itself out only after a minute of calm, and waits longer before it quarantines a slow node. One slow or lossy link costs no node its place.
- A nearly full disk makes its chains answer `NOSPACE` to writes that add data.
- A node that has just started sends its reads to members that have loaded their keys, and loads its own with the CPU that requests leave over. On a disk of under 16 GiB it keeps a smaller reserve.
- On Linux, half of a node's heap is in huge pages, so an idle node takes [more memory](../docs/design/storage.md#memory).
- Sweeps, compactions, copies and backups share one pacer.
- The Go client reads from near nodes, and a hot key's reads wait less for the tail.
- `picket manager rebuild` needs `--accept-loss` for a chain that may lose writes. `picket node lost` takes several names.
- `picket status` gives a node's zone and machine a column each. `picket bench` retries a write that got `NOSPACE`, and lists the reasons for `TRYAGAIN`.
- The systemd units read `/etc/picket` through the group `picket-secrets`, [which must exist](../docs/run/deploy.md#install).
