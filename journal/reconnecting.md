# A crowd of clients that reconnect

**The decision:** setting up a TLS connection takes a turn, of which a node has one for every two cores that its event loop leaves, and at least one. A crowd then delays only its own members.

## The problem

8,000 TLS clients that came to one node together stopped its chains for 3 to 10 s. Every handshake detached a worker and began at once, so all cores had work.
The loop's leader, which parks in Go's poller when cores are short, got about 40 turns a second. And a poll took 256 events from a set that peers share with clients.

## Measured

All servers and the players' load shared two cores, and the crowd had two more. These clients chose P-384, so a handshake took 1.8 ms of the node's CPU, and all took 14 s.
Each figure is one run: the worst wait of an ordinary player's read and write in ms, and how many of the crowd were in after 25 s.

| | Five nodes, 10,000 operations a second | Nine nodes, 50,000, which nearly fills the cores |
|---|---|---|
| a4e8176f | 7,274, 10,224; all; 41,000 requests failed | 7,209, 4,784; all; 190,000 failed |
| Turns for handshakes, and peers first in a full poll | | 2,540, 1,794; 5,414 |
| And a new leader ends its predecessor's turn, and a newcomer's first requests are heavy | 119, 135; all | 2,245, 2,146; 5,343 |
| And a longer turn for a leader that was kept waiting (ce825e02, removed) | | 1,221, 1,130; 5,270 |
| In place of that, a turn for each accepted socket | | 55, 114; **none** |
| A turn for every eight or so (**kept**) | **26, 33; all** | **119, 143; 5,233** |

No request failed in any row but the first. **On full cores the crowd gets in more slowly than before,** since it no longer takes the players' share.

- **My wrong guess** was that the logins after the handshakes caused the last stall. It came in the first two seconds, when accepting took one core and handshakes the other.
- **One socket for each turn** left the crowd in the kernel's backlog, which overflowed. Clients that connect all their sockets before they use any never got that far.
- **A pause after each turn,** as long as the turn, let in half as many on two cores. It is kept only for a sole core, where it was not measured.

## Reasoned

- A handshake has no turn while it waits for its client, so silent strangers hold up nobody. One whose client has left the queue is dropped unworked.
- **Sessions** could be resumed already, and outlived a replaced or expired certificate. Each loading of a certificate now has its own keys for tickets.
  They stay in memory, so no session outlives a restart or moves to another node. Under TLS 1.3 a resumed handshake still exchanges keys, and spares the node only its signature.
- **The limit on clients** is half of the open files, and by default at most 50,000, since connections take memory too. `--max-clients` may give them three quarters, and the store's and strangers' shares then shrink.
- Closing a connection still detaches a worker, and takes no turn.

## Tested by someone else

**A crowd that times out and retries [never got in](bugs/crowd-that-retries-never-gets-in.md).** 8,000 clients sent a hello, gave up after a while, and came again at once.
Three idle nodes shared the cores. Each figure is one run: the hellos that were answered in time.

| | Six cores, 2 s of patience | Four cores, 1 s |
|---|---|---|
| a4e8176f, with no turns | all in 2.0 s | |
| As above: a turn for every four cores, oldest first | 1,481, and none from 5 to 15 s | |
| Half of the cores that the loop leaves, newest first | 4,517 in 15 s | |
| And no work for those who have left (**kept**) | all in 5.6 s | 7,492 in 15 s |
| The same, but oldest first | all in 6.1 s | 880 in 15 s |

An idle node thus takes longer over a crowd than it did with no turns. It cannot see what else needs the machine's cores, so it leaves half.

**The crowd above, on eight cores** (six for nine nodes), all got in. With one turn that took 14.7 s, and the players' worst read and write 15 and 28 ms. With two it was 14.3 s, 19 and 36 ms, and in a second run 16.6 s, 23 and 35 ms.
So the turns are not what limits it; most likely the crowd's own two cores are.

Also held: a newcomer, an old connection and `picket status` after 2,500 silent, half-sent, unfinished or plain handshakes with `--max-clients 2000`; SIGTERM amid a queue;
sessions of TLS 1.2 and 1.3, which resume before a reload and not after; the drills `kill`, `stall` and `full-disk` before the mend, and `overload` and `greedy` after it.
Not tried: over 10,000 clients, and a node of one core.
