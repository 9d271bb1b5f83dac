# Journal

One entry for each design decision: the problem, what was tried, the numbers, and what went wrong.
Each keeps what was measured apart from what was only reasoned.
Entries use the words of their time: `TRYAGAIN` is today's `UNAVAILABLE`.

## Bugs

[bugs](bugs) has a file for each bug: how it showed, its cause, its fix and its test. Its first lines say whether it is fixed, open or a limit.
Each is named after the script that first showed it. [test/known](../test/known) keeps the scripts of the open bugs and the main limits.

- [first-bugs](first-bugs.md): the earliest bugs, in one table, each with the check that found it
- [fixes-in-f1a3a4a](fixes-in-f1a3a4a.md): what that release fixed, as its users saw it
- [after-07516e4a](after-07516e4a.md): the testing of that release and of its fixes, what the fixes cost, and the untried leads
- [where-time-goes](where-time-goes.md): 1.5 TB on 484 machines: each phase beside its limit, and why the last were last
- [twenty-one-machines](twenty-one-machines.md): the new core beside the last release on real machines: nothing halved, and how stepping aside fared
- [real-size](real-size.md): 1.5 TB on 485 machines, with faults: no wrong answer, no gain in speed, and disks that repairs filled
- [after-e1856781](after-e1856781.md): ending that release's known losses: what it cost, what is left, and the untried leads
- [no-fix](no-fix.md): the losses and wrong answers that no system could avoid, each with its proof
- [noise](noise.md): the drills on a host that freezes processes and holds syncs
- [contradictions](contradictions.md): where that release's documents disagreed, and which side was mended

[The known issues](../docs/known-issues.md) list the open ones.

## The protocol

- [protocol-changes](protocol-changes.md): where the rules depart from their first design, and why
- [protocol-details](protocol-details.md): the tuning and rare cases of the numbered rules, kept current
- [replication](replication.md): syncing side by side or hop by hop; a goroutine for each chain, or none
- [links](links.md): three designs for the links between replicas, when to batch, and which tricks earn their place
- [write-path](write-path.md): packed frames, groups of events fetched ahead, and the aims that were missed
- [second-sync](second-sync.md): half as many group commits, and why the next frame cannot be the note
- [lease](lease.md): how long a failover takes, and keeping reads going through it
- [pair-leases](pair-leases.md): leases for each pair of nodes, resting replicas, and what an idle node costs
- [commit-and-aside](commit-and-aside.md): the rules for a shorter commit, and for a late member to step aside, as they were set before any code
- [stars](stars.md): a commit in three hops, what had rested on the line, and why 400 chains still cost more than five
- [schedule](schedule.md): one schedule for the exchange, the sync and the beat; why the beat stays short, and chains keep their locks
- [writes-in-batches](writes-in-batches.md): a cheaper draft, single fields at the head, a connection's writes handed over together, and a round's writes read and run together
- [packets-in-a-round](packets-in-a-round.md): entries leave once for each turn; why no vector of marks was built
- [proof-of-exit](proof-of-exit.md): a watcher proves a crash before the kernel has freed the memory, so no lease is waited out
- [late-replies](late-replies.md): the Go client's second reads, and why a read waits out a failover
- [lost-packets](lost-packets.md): what one socket can do about TCP's 200 ms
- [notices](notices.md): witnesses that remember each removal, so that managers may forget; empty folders; `min-replicas`
- [chain-eras](chain-eras.md): telling a chain from an earlier one with its ID, with no random token
- [operator-moves-time](operator-moves-time.md): no jump of the clocks is believed by waiting, and no overdue key is shown
- [useful-answers](useful-answers.md): a member that answers, and yet stops its chain
- [copied-folders](copied-folders.md): telling a folder from its copy, against forks and lost writes
- [judging-moves](judging-moves.md): asking in every round whether a move is wanted, fits and gains
- [arbiters](arbiters.md): keeping reads through the moment, while a lone survivor can still take over
- [upgrades](upgrades.md): one format level that rises in two steps, and a lease and sizes that can change
- [outage-settings](outage-settings.md): what to serve while the manager has no majority
- [overload](overload.md): telling a busy node from a broken one
- [hot-keys](hot-keys.md): a tail that stands still for a key that is nearly always dirty, and one round trip for any other
- [catch-up](catch-up.md): copying 5 GB under load
- [long-writes](long-writes.md): why one large request set off failovers, and running it beside the replica
- [returning-node](returning-node.md): why a node that came back at peak stalled the others
- [transfers](transfers.md): trades across slots with an outbox, a refund that cannot fail, and delivering once without a clock
- [expiry](expiry.md): deadlines as logged deletes, a chain's time from its members' clocks, and a million keys at once
- [time-of-day](time-of-day.md): one clock for each node, which gives an interval, and who may end a doubt
- [clock-votes](clock-votes.md): one vote on the time for each machine, counted among all that ought to answer
- [clock-spread](clock-spread.md): a trusted time with a spread, for clocks that are seconds apart
- [repeats](repeats.md): which errors are an ID's outcome, and which speak of one attempt
- [a-chains-end](a-chains-end.md): gaps that follow their slots, and when a retired chain may go
- [request-ids](request-ids.md): why an ID belongs to every tag that its request names, at no cost to a purchase
- [trades](trades.md): unique items, fees, further payees, and refusals that explain
- [limits-at-home](limits-at-home.md): making a `REQUIRE` hold against transfers that are pending
- [old-formats](old-formats.md): why a release works at two formats and opens five
- [moving-slots](moving-slots.md): the design of splits and merges, and what its model found
- [slot-map](slot-map.md): which splits and merges, routing while the map is behind, scans and the feed
- [growing-under-load](growing-under-load.md): why moves and drains made clients wait, and pacing by late wake-ups
- [lost-chains-together](lost-chains-together.md): one command for all lost chains, and the design for evidence in the slot, which is not built
- [backups-amid-moves](backups-amid-moves.md): why a backup waits for the moves that are under way
- [undoing-a-player](undoing-a-player.md): naming the writes that a tag's restore undoes
- [blind-spots](blind-spots.md): what a restore does about the transfers that it cannot find
- [installing-ranges](installing-ranges.md): what a move or a restore carries, and sealing one player
- [regions](regions.md): waits that follow distance, a region's loss, and clients that read nearby

## The manager

- [planner](planner.md): whom to remove, where to copy, and how fast
- [placement-by-weight](placement-by-weight.md): placing by region, bytes and load without oscillation
- [cells](cells.md): few peers for each node, a planner that rests, and clients that keep to a cell
- [waiting-for-a-node](waiting-for-a-node.md): a restart that costs what was missed, and not what is held
- [leaving-and-dying](leaving-and-dying.md): what clients see when a node stops on request, or falls silent
- [restart-latency](restart-latency.md): what each slow second of a planned restart waits for
- [power-cut](power-cut.md): why a power cut left the heads uneven, and restarting chains whole
- [restart-from-most](restart-from-most.md): going on after a power cut without the nodes that stay away
- [names](names.md): stale names and slow resolvers, for every dial
- [stepping-aside](stepping-aside.md): a late node leaves its chains on its own word, and returns with no copy
- [sick-nodes](sick-nodes.md): judging a node that stalls or loses packets once, and keeping it out until it is steady
- [manager-memory](manager-memory.md): a manager that comes back with an old disk, and all of them with none
- [election-timers](election-timers.md): why a slow disk deposed one leader after another
- [two-histories](two-histories.md): consent for a rebuild, and a lost disk that returns with writes
- [rebuilding-the-layout](rebuilding-the-layout.md): a rebuild that takes the slots' owners from the chains' own tenures
- [control-plane](control-plane.md): how nodes and managers talk, and what 2,000 nodes cost the leader
- [thousand-nodes](thousand-nodes.md): packed maps, partial reports, routes in pages, and the runs of 1,000 nodes

## Storage

- [damage](damage.md): mending bad bits in place, from peers that are damaged too
- [lineage](lineage.md): what a damaged log may give up, decided in one pure package
- [store](store.md): small keys in memory, and three ways to write them to disk
- [storage-details](storage-details.md): the store's thresholds and rare cases
- [store-costs](store-costs.md): fewer waits for memory in an apply, and more garbage for fewer writes
- [head-and-apply](head-and-apply.md): a flat overlay, merging in place, and changes that are folded only when looked up
- [request-id-bundles](request-id-bundles.md): what the tables cost, and request IDs many to a row
- [small-cache](small-cache.md): why a cache of 32 MiB fell behind the peak
- [idle-players](idle-players.md): a miss that fetches the player, and knowing what is absent
- [unread-writes](unread-writes.md): how a member writes an idle key without reading it
- [read-affinity](read-affinity.md): why the Go client keeps a slot to one member
- [warm-restarts](warm-restarts.md): a restart that loads what was in use
- [pages](pages.md): large keys by the page
- [writing-a-save-once](writing-a-save-once.md): a segment of the log that doubles as a blob file, and what that did to the bytes written
- [never-lengthen-a-stall](never-lengthen-a-stall.md): the log's wait for the tables, the write window in slow spells, and the read that silenced nodes
- [writing-back-less](writing-back-less.md): longer runs for the tables gain under 1%, and why merging a player's changes cannot give more
- [deleted-keys](deleted-keys.md): how a quiet node gives back the room of deleted small keys
- [cold-players](cold-players.md): a directory in place of Pebble's iterators, one fetch for a login, and reads that go round a slow disk
- [request-id-files](request-id-files.md): a day's IDs leave the compactions, and a filter for IDs that are no UUIDv7s
- [fewer-bytes](fewer-bytes.md): compression measured and left off, and why saves are still written twice
- [cold-start](cold-start.md): why requests waited after a power cut, and what bounds loading
- [warm-mates](warm-mates.md): after a power cut, reading from whichever member has loaded the chain
- [large-values](large-values.md): saves in Pebble, or in blob files of our own
- [log-placement](log-placement.md): the log inside Pebble or beside it
- [value-cache](value-cache.md): a cache of whole keys, or Pebble's alone
- [pacer](pacer.md): one pacer for background I/O, sweeps without bursts, and why a save is still written twice
- [full-disk](full-disk.md): a reserve, what a nearly full chain refuses, and what kept space from coming back
- [throttle](throttle.md): before the pacer: why writes were slow in long runs
- [rows-or-packed](rows-or-packed.md): small collections as rows or as one value
- [data-layout](data-layout.md): how keys, collections and request IDs lie in the store

## Clients and operators

- [client-pipeline](client-pipeline.md): running one connection's requests side by side, and answering in order
- [refusals](refusals.md): a refusal that no library resends, and a slot's order as a pure state machine
- [scattering-clients](scattering-clients.md): four attempts at ordering commands that a library sends to several nodes
- [libraries](libraries.md): WATCH, MOVED and tours for libraries that change connection, and what an old map costs
- [import-runs](import-runs.md): a run that ends at any change of its source, and a fence in place of silence
- [blocking-reads](blocking-reads.md): XREAD BLOCK as ordinary reads that hints wake
- [functions](functions.md): where libraries are kept, the lease on them, and what a call costs
- [scripts](scripts.md): running Lua at the head, and metering an interpreter that counts nothing
- [sorted-sets](sorted-sets.md): a counted tree of small pages
- [event-loop](event-loop.md): a goroutine for each connection, `gnet`, or a loop of our own
- [one-loop](one-loop.md): the peers' links in the clients' event loop, and a leader that keeps its core
- [loops](loops.md): a crew that follows the load, and polling on a beat
- [lone-leader](lone-leader.md): what makes the peak's p99, and a helper that stands by
- [batching-details](batching-details.md): when a node batches writes, reads and input
- [code-paths](code-paths.md): the calls that a write, a read and a failover make, and a node's goroutines, kept current
- [read-path](read-path.md): reads that are gathered, and answered from the cache in place
- [read-tail](read-tail.md): a trace of the slowest reads, and a helper for each round's burst
- [short-reads](short-reads.md): reads from the input's bytes to the output's, and an index in the cached record
- [import-and-expiry-rates](import-and-expiry-rates.md): overlapped pages, and a pace of expiry that follows the load
- [scan](scan.md): which keys an address must return, when chains overlap and clients expect shards
- [own-commands](own-commands.md): HELLO, SCAN and their kin return their replies, and what else was weighed to make the server smaller
- [multi](multi.md): MULTI as one entry, and WATCH with no version in any key
- [redis-commands](redis-commands.md): streams, fair random picks, and set algebra in bounded memory
- [feed](feed.md): where the change feed is kept, so that it outlasts its replicas and writes no save twice
- [feed-start](feed-start.md): where a new reader starts, so that no key has a gap
- [feed-age](feed-age.md): why the feed ages by running time, and by no date
- [erasing](erasing.md): finding one player's keys and stored replies, and getting them off the disks
- [fair-shares](fair-shares.md): backpressure in place of refusals: time, memory, the disks and links; purchases before saves, and deadlines
- [reconnecting](reconnecting.md): a crowd of TLS clients, the limit on clients, and sessions
- [impatient-clients](impatient-clients.md): dropping abandoned work, a write window that adapts, and writes that miss the cache
- [cold-writes](cold-writes.md): what held up purchases beside writes that miss the cache, a simpler window, and why overload is still a miss
- [spools](spools.md): slow readers, how long they may pin the store, and what a stream claims
- [large-replies](large-replies.md): making a large reply once, an overdraft for transactions, and the shorter designs that were not built
- [client-memory](client-memory.md): the first budget for all connections, which fair shares replaced
- [near-reads](near-reads.md): reads that stay in their zone, and never wait behind a dirty one
- [go-client](go-client.md): why the Go client routes by itself
- [packages](packages.md): the packages for Python and TypeScript, and how they know that a call applied nothing
- [security](security.md): two roles in certificates, and passwords for clients
- [tenants](tenants.md): where ACL rules are checked, titles that share a tag, and the user in the feed
- [seeing](seeing.md): sampling the busiest keys and clients, and what counting costs
- [reloading](reloading.md): changing users, certificates and the CA while running, and how commands find `picket dev`
- [operations](operations.md): rolling restarts, alerts and units, tried as an operator would
- [ordinary-trouble](ordinary-trouble.md): a storage service's errors, probes, and what operators type and save
- [backup](backup.md): a cut across all chains with no clock, the archive, and restoring one chain or player
- [restore-cases](restore-cases.md): the rare cases and mechanisms of backups and restores
- [feed-order](feed-order.md): ordering feeds whose hand-overs are gone
- [restore-evidence](restore-evidence.md): what a lost chain's restore goes by
- [format-ten](format-ten.md): which commands of the release before are refused at format 10
- [export](export.md): a backup as JSON lines, with exact totals
- [books](books.md): closing a day: periods from cut to cut, erased players, tags in the feed, its default size, and the last backup's age
- [import](import.md): moving in from Redis by scanning, not by replication
- [following-redis](following-redis.md): how `import --follow` hears of changes, and when "safe" is true

## Checking and measuring

- [simulator](simulator.md): the shipped protocol under seeded faults, and what its mutants taught
- [simulator-stories](simulator-stories.md): each story in detail, and runs of a million seeds
- [drills](drills.md): breaking real processes, and checking what their clients saw
- [drill-results](drill-results.md): each drill's full claims, and its results
- [ci](ci.md): the same checks in one queue, each on cores of its own
- [changed-checks](changed-checks.md): a second reading of the new CI, and of tests that were changed
- [design-limits](design-limits.md): the limits that no fix removes, and why
- [rare-limits](rare-limits.md): the exact conditions of the limits that take several faults at once
- [independent-check](independent-check.md): a verdict on each promise, and on each test that was changed after it failed
- [independent-record](independent-record.md): a record of clients' requests under faults, and the verdict on each run
- [reading](reading.md): where a newcomer stopped in tracing a purchase and a dirty read, and the names that changed
- [scaling](scaling.md): what 10 to 300 separate machines and all 40 million players showed, and what is still open
- [forty-million](forty-million.md): all of the brief's players on 144 machines, through each kind of fault
- [many-machines](many-machines.md): cells on 96 machines: growth, and faults at the peak
- [baseline](baseline.md): the first version that did everything, and its figures
- [cpu](cpu.md): wake-ups and waits for memory, from 20 cores and falling behind to winning back what new features cost
- [peak](peak.md): the peak beside the last release
- [switches](switches.md): what TLS, the costly assertions and `TRANSFER NOWAIT` cost or gain
- [quiet-figures](quiet-figures.md): every run behind the page of speed, those that failed included
- [speed-history](speed-history.md): what rebuilding the store and the request path gained, and the aims that it missed
- [load-generator](load-generator.md): offering peak load on time, and checking every answer
- [bench-reference](bench-reference.md): every named measurement, the generator's insides, and the steps for many machines
- [comparison](comparison.md): setting up etcd and Redis fairly
- [independent-record-of-ac0b7be9](independent-record-of-ac0b7be9.md): nine recorded runs under faults, and the crash that one found
- [independent-record-of-3e26f789](independent-record-of-3e26f789.md): the record of stars, stepping aside and the roll; old formats and old programs
- [independent-record-of-9a9ed2db](independent-record-of-9a9ed2db.md): eleven recorded runs under faults, of which three failed
- [limit](limit.md): a prototype carries the peak at 1.7 µs an operation, and what each of its choices gains
- [new-core](new-core.md): all the steps toward that limit together, where four times the work was the aim, and what is in the way
- [final-figures](final-figures.md): every run behind the manual's figures, the last table of where the time goes, and Valkey's best set-up
- [thirty-minutes](thirty-minutes.md): the peak with real saves, minute by minute; five minutes kept both limits
- [roofline](roofline.md): what the hardware allows, against what a node takes
