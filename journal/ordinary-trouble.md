# Ordinary trouble

An operator's trial of `f1a3a4a` lost no data, but met ten faults of four kinds. Each kind was mended in one place.

## A storage service's errors

Under `503 SlowDown` a backup gave up after 8 to 14 s, could not be run again, and on Ctrl-C left its multipart upload open.

| Option | Verdict |
|---|---|
| Make the storage's errors ordinary ones, and copy the chain again | Not built. One failed part would cost a chain's gigabytes, and we would have to sort the service's errors ourselves |
| Give S3's own client 125 attempts, 5 s apart | Chosen. It already knows which errors pass. Its shared quota of retries had to be turned off |

That alone would make a mistyped endpoint take ten minutes to fail. So a service that has never answered still gets three attempts.
A running archive keeps three too, since it reports each missed cut and has its own loop. A stall of over a minute ends the node's stream, and that chain is then copied again.

The upload stayed open because its abort used the context that had just ended. The library has an option for that. A stop during the request that *opens* an upload loses its ID, so that one request may outlast the stop.

**Carrying on.** Each snapshot gets a note with what the manifest would say. The next backup keeps it if the cluster and the keys are the same, and the chain's feed goes on from it. So it needs no new argument: it is one slow backup.
The first design deleted leftovers at the start. But a claim counted as stale after a minute, so a second command would have deleted the files of one that was still running. Now the claim is renewed, and leftovers go only after the manifest.

At the peak the feed reaches back only minutes, so a backup that is carried on hours later keeps only its quiet chains.

## A node that serves nothing

"It has no leader" is the wrong test, since whole chains need none. "It hears from no other node" misses two nodes that are cut off together.
By L4, a member serves exactly while it has a lease, so one lease is enough. A node with none can still forward, so it tries to reach a head of a chain that it is not in.
It must fail for four seconds, so that no failover empties a load balancer. The first lease ends it at once.
At first it counted three misses, 2 s apart. The independent record showed that each also waits a lease for its answers, which made ten seconds.

Redis answers `PONG` when it is cut off. We do not, since many load balancers ask nothing else. `/healthz` stays as it was: a restart mends no network.

## What is typed and saved

Names and addresses are trimmed. Paths and URLs cannot be, since a space may be meant, so they are refused. That check runs on every text flag unless it opts out, and so covers flags that are added later.
On the way we found that the parser read `--chains 0400` as 256, and that `s3:/bucket` was a folder named `s3:`.

Refusing every unknown `PICKET_` variable was the first plan. But Kubernetes sets `PICKET_SERVICE_HOST` and its like in every pod beside a service of that name. So near misses are refused, and the rest get a warning.

## A mount point

`data/` was set aside by one rename, which a mount refuses, and which for a link would have put the new data on the wrong disk. Its parts now move into a folder within it.
That is no longer one step, so a store does not open while that folder exists, and the next start finishes the move.

## Independent testing

**Backups** were stopped, killed or paused, and carried on: after an erasure, a split, a merge, the restore of a lost chain and a change of keys, and two at once.
On a mock S3 they met a quarter of requests failing, and lost replies to writes that had been stored. Each one's export equalled a fresh backup's, and no upload stayed open.

| What broke | Mended by |
|---|---|
| A backup that was carried on kept a player who had been erased before that run began | A chain that has had an erasure or a move since is copied again |
| A paused backup that had been overtaken said that the location held nothing usable | It says that another has taken over |
| A node in no chain passed every probe while the heads hung, had no lease, or were cut off with it. With a dead head and no managers it failed them, though it served reads | It sends real reads to members, where it only connected to a head |
| A node that restarted without managers answered `PONG` for ever | It has 6 s to get a map |
| `--dir ''`, as from an unset variable, meant the working folder. A blank `--name` passed too | A path is checked before it is made absolute, and a required value must not be empty |
