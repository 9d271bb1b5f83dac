# Reads queue for seconds at a node that has stepped aside

**Fixed** for the Go client and `picket bench --read-from near`. From format 11, [the window](#a-wider-window) that made the queue is wider for every client.

- **Found by** the peak on 21 machines.
- **How it showed.** Five times a node stepped aside, and each time the reads that were sent to it waited 1 to 2.3 s, with no error. Writes took at most 0.5 s.
- **Cause.** Two things together.
  - Nothing told the clients. The node turned each read away with the `WOULDWAIT` that a dirty key gets, and then forwarded it from the second connection.
    It looked prompt, since only the first try is timed. So reads kept coming until the next routine refresh: up to 1 s for the generator, and 10 s for the Go client.
  - A forwarded read sets 64 KiB aside for its reply, and a connection may have a sixteenth of what is free of 64 MiB. So it has about 60 under way, or 40 beside eight like it.
    At 10 ms a round trip, that is 4,000 to 6,000 reads a second. The rest queued in the socket, and took longer to drain than to gather. (These figures are reasoned.)
- **Fix.** A node that is not in the key's chain says so at the end of its `WOULDWAIT`, and `near.Router` then asks for a new layout at once, as it does after an error.
  The read itself is forwarded as before. Earlier clients go by the first word, so they neither fail nor gain.
- **Tests.** `TestOnlyANodeThatHasLeftTheChainSaysSoAsItTurnsAReadAway` in internal/server, and `TestReadsLeaveANodeThatSaysItHasLeftTheChain` in client.
- **Cost.** A look at the view for each read that is turned away. A client whose layout stays old asks for one every 50 ms, for as long as its reads meet such a node.

## Measured

Nine nodes on four to six shared cores. A node's syncs are held for 3 s, and all that it sends on the links that it has dialled takes 40 ms longer. That delay stands in for a busy machine
and for the peak's rate. Each figure is the slowest read of one stall, in ms. No read failed, and the generator's checks passed.

| | Before | With the fix | Without it, but with a sixteenth made the whole |
|---|---|---|---|
| The generator, 36,000 operations a second | 1,425, 2,474, 1,303, 1,417 | 85, 92, 125, 94 | 93, 84 |
| The Go client, 20,000 reads a second | 1,754, 10, 11, 1,782 | 91, 137, 103, 105 | |

The last column shows that the window is what made the queue. In two stalls the old Go client felt nothing at all, probably since it reads from only eight of nine nodes. The fix has not run on real machines.

## A wider window

To widen the share would let one connection take all the queues' memory. So once half of its share is taken, a forwarded read brings 1 KiB of credit, and four times the mean of the latest replies.
The serving node throws a larger reply away, asks for twice its size, and runs the read again. The share's last quarter is kept for those. A shallow pipeline is served as before.

`TestHundredsOfReadsAreForwardedAtOnceIfEveryNodeHeedsTheirCredit` has all of 400 reads under way at once, where format 10 has at most 64. The most is about 1,400 (reasoned). The stall above was not timed again.

e1856781 answers clean reads without a look at their credit, so this waits for format 11. Replies that average over 16 KiB gain nothing, and a first deep burst of them is run twice or more.

## The node that left three times

In the same run, a node whose host took half its cores left three times in 35 s. The back-off did as A7 says: its terms were 1, 2 and 4 s, and it was out for 2.9, 2.2 and 5.2 s.
Another node's terms were 1 and 2 s, and it was out for 1.2 and 2.0 s. Nothing was changed. Such a node passes for quick while it has little to do, so it takes several strikes to keep it out for long.

In another run, a node with a delay of 40 ms was released as the copies that were to replace it began, and left again 0.4 s later. That is not mended, and its cause is not known.
Either it had too few peers to judge by, or the copies made its peers slow too. To keep the last judgment while there are too few would never release a node that has lost all its chains.

## Tested by someone else

Every program and test that looks for `WOULDWAIT` goes by its first word, and so do those of e1856781.
One of four real nodes was drained under 100 Go clients. They made 55,552 reads with no error and no stale value, and fetched 28 layouts in all in that second, and none in the next five.
In another such run, the generator of e1856781 met no error. The death of the only manager prompted no refresh beyond the routine ones.
Not tried: 1,000 clients, TLS, and a node that is cut off with an old map. A client asks at most every 50 ms, as it already did after errors.

`TestALeavingNodeSendsItsClientsElsewhere` asks for three cores. On two, it failed in both runs with the fix, with `UNAVAILABLE` and once `INDOUBT`. The first of those shared its cores with other tests.
It passed in one run without the node's new words. Earlier builds have also failed it when starved, so three runs do not show the cause.

`TestALeavingNodeSendsItsClientsElsewhere` asks for three cores. On two it failed both runs with this mend, and passed one without it; earlier builds also fail it there.
On three it then passed three runs of three with the mend. It keeps 2.4 of those cores busy, so it has little to spare.
