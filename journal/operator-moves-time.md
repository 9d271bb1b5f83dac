# Only the operator moves time ahead, and no read shows an overdue key

## A wrong time became true by waiting

**The problem.** A jump of under an hour was believed after a wait, a creep piece by piece, and any error at all after a stop of every
node: 100 of 100 rentals [went a day early](bugs/clocks_wrong_together.md). Three fixes had each added a wait, an allowance or a memo.

**The rule.** The trusted time gains at most 10 s on what drift allows. Anything more, and any step back of over 10 s, is a doubt that
only the clocks' return or `picket clock accept` ends. So is a start of all nodes over 15 minutes after the time that they stored.

| Choice | Options, by reasoning | Chosen |
|---|---|---|
| What remembers the time | *The log.* In a doubt its entries carry the latest possible time, so a second start would believe the jump. *The horizon* lags after every outage. *A new row* needs a format, and must be kept out of backups | A file that each node writes once a minute. It replaces `clock-jump.json`, which is read only where there is none. An idle cluster keeps it fresh, and a restored backup has none |
| Steps of under 10 s | *Slew them with no doubt:* a node that starts meanwhile takes the clocks' time, and ends its peers' locks early. *Slew them as a doubt:* after a step of 5 s, each key refuses writes for 5 s around its deadline, for five minutes | Follow them at once, up to 10 s in all |
| One node that missed the operator, or whose steady clock stood still | It would doubt for good | It yields once most other voters have been sure of the new time for two leases |
| Nodes that were away for a week, at a start of all | They would spread a needless doubt | They wait two leases for a peer with a later time, and such a peer ignores their doubt |
| Clocks that are set right after a wrong start | The stored time lacks the outage, so they would not have "returned" | That doubt ends anywhere within the 15 minutes |
| `picket dev` on a laptop | A flag on the nodes could be left on in production | The command itself accepts the machine's time |

**What the simulator found.** A recalled time took the whole uptime's slew at the first tick, and ran up to 56 s ahead: a quarter of the seeds.
Clocks that crept ahead and came back were more than 10 s behind the trusted time, so the 10 s now count from the steady clock's line.
And in 3 seeds of about 900, a node that had left a start's doubt by a small step took it again from a peer, with no way out.
In 1 of 4,700, the clocks returned just as the nodes took their first time, and some inherited that doubt without knowing its kind. A peer now says which it is.

**Cost.** After an outage of over 15 minutes, keys whose deadlines fell within it wait for one command, and new lifetimes last too long by its length until then.
A correction of over 10 s by a time daemon needs that command too. Each node syncs one small file a minute.

## An overdue key was shown

**The problem.** A read showed a key until its deletion committed, unless the member knew of an outage. With one link cut,
[three members of five did not know](bugs/audit_no_expiry_in_outage.md), and scans and counts never asked.

| Option | Verdict |
|---|---|
| Tell the other members | A new message, and one more thing that each must infer |
| Show the key as gone | A write that put the deadline off may yet commit, and the key would come back |
| Leave it out of scans | For the same reason, a tour could miss a key that never went |
| Refuse at once | Healthy chains would fail reads for 125 ms after each deadline |
| Treat it as dirty: wait for the deletion, and then refuse | Chosen. The tracking of outages goes |

A read at the head, behind a write, has the key deleted at once. Any read, scan or count goes by a time at which it had been sent, so it waits for one turn of expiry at most.
A deadline within a doubt is refused at once, since no short wait decides it.

**Cost.** Each key that is read costs one more look at its header, and one with a deadline the time and a lookup. That allocates nothing.
In profiles of pipelined reads on one node it took 2 to 3% of the CPU for a plain `GET` or `HGETALL`, and 16% for a `GET` of a key with a deadline.
In a mass expiry, reads of those keys are refused until their turn. Sending such a read to the head would end that, and was not built.

**Net lines,** without tests and the simulator: about 40 more for the time, with the part in `picket dev`, and 160 more for the reads.

## What a second tester found

| Fault | Mend |
|---|---|
| Each try of a read went by the present time, so a hash whose fields keep expiring always had one overdue. With 500 a second, on a healthy chain, 6 of 17 `HLEN`s, 7 of 7 `HGETALL`s and 7 of 7 `TAGEXPORT`s were refused | The time stops at the first wait, for the reads queued behind it too, and for all pages of `KEYS`. Then none was refused. They still wait for a turn of expiry: a median of 41 ms on a busy machine, where the last release took 3 |
| An upgrade that stopped all nodes during a doubt ignored `clock-jump.json`, and deleted 20 of 20 rentals a day early | The file gives the last trusted time |
| A `GET` of a key with a deadline made a system call for the clock, and took 1.5 to 2.2 times the last release's CPU | A rough reading comes first. Five pairs of runs then gave 0.7 to 1.2 times |

These held on real processes, once each:

- A roll from `e1856781` and back, with right clocks and amid a doubt, and a second upgrade with a stored time that was an hour old.
- Cold starts with clocks two days ahead or behind that then returned, with some stored times missing, and with an empty folder.
- After an outage of two days, before `picket clock accept`: purchases with UUIDv7s and their repeats, a backup, both kinds of restore, and the feed.
- About 5,900 reads near deadlines (plain, in `MULTI`, in scripts, behind writes, forwarded, large) amid kills, pauses, cuts, splits and merges: none late, early or stale.
  With only the splits and merges, none of 8,200 was refused.

Left as they are: a crash of all nodes within a second of `picket clock accept` needs the command again.
A scan that a node relays for a chain in doubt says that the chain is changing its view.
