# A new node refuses some requests in its first moments

**Open,** and small. It has no script in the project.

The [recorded check](../independent-check.md) of `fbfe39b9` had clients connect to two new nodes as soon as they listened. 13 requests, all sent within about 0.1 s of that, got `UNAVAILABLE`.
Nine came before the node had a map. Four were scans and pages of the feed just after it had joined. Those ask each member once, whereas a key's read is tried again. Why no member answered was not established.

Send a node clients only once `picket status` lists it.
