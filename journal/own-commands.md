# The server's own commands return their replies

**Decision.** A command of `server/redis`, such as HELLO, SCAN or CLUSTER SLOTS, returns its reply as a Go value, and one function encodes it.
Data commands still append to a buffer, since they are the hot path.

## The problem

`server`, `resp` and `eventloop` were to have fewer ideas and lines, and `server/redis` was a quarter of them. Each command appended to a buffer in the session.
So whatever needed another command's reply had to swap that buffer out, or cut it back: MULTI, KEYS, RANDOMKEY and the feed each had a way of their own, and three parsed what they had just encoded.

## What was done (lines without tests, counted)

| | In those packages | In the whole tree |
|---|--:|--:|
| Replies as values; KEYS and RANDOMKEY take a page's names as they are; one wait for a whole chain, shared with backup | −96 | −101 |
| The server stops by a context, in place of a flag and a list of listeners; a count that only a test read | −17 | −17 |

The aim was 300. The encoder takes back 63 lines, and most of what is left is Redis's own rules and error texts.

**Checked** by sending about 1,000 requests to the old build and the new, on both client ports, in both protocols, and with chains that the node does not hold.
The replies differed only in what differs between two clusters: IDs, times, the map's version, and one count of entries left in a feed.

**A trap.** The shared wait at first tried `Admit` before `Await`, as SCAN does. But `Admit` does not look at the lease, and two of backup's callers never `Confirm`. So only `Await` is shared.

## Left as it is (reasoned, not built)

| Idea | Why not |
|---|---|
| One set of counters for the node, in place of one for each connection | About 20 lines, but all cores would then write one cache line at every read |
| Prometheus's own histogram for the sampled latencies | The status page needs the buckets too, and reading them back takes most of what it saves |
| Count hot keys exactly, in a plain map | Its memory would follow the rate and the keys' length |
| Build CLUSTER SLOTS at each call | It has 2,000 endpoints, each with a hash, and every client asks every few seconds |
| One loop over a chain's members for SCAN and the feed | They differ in whom they ask first, and in what a refusal means. What they share is `ask` |
| Input buffers that never shrink | Each connection of a pool would keep the room for the largest save that it has sent |
| `strconv.Unquote` for inline requests | Redis's escapes are not Go's |
