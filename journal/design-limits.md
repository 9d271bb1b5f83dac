# Limits that no fix removes

The documents list these limits. Each was looked at again as a possible bug. All of this is reasoned, and none of it measured.

**A false `picket node lost`.** A node that is off for good and one that is cut off, with the only copy of a write, look the same from everywhere else.
The command exists to say which. If it is wrong, two histories have been acknowledged, and purchases cannot be merged. The chain halts when they meet, and an operator chooses.

**`restore --chain` loses about the last second.** It is for a chain whose every disk is gone. Only acknowledging each write after the archive has it would close the gap, and that makes the archive a sixth replica.

**A plain write or an EXEC can apply twice.** A client that sends `INCR` again after a broken connection, and one that means to add two, send the same bytes. Only an ID tells them apart, which is what TXN adds.

**A request ID holds in one slot.** An ID is kept by the chain that applies it, in the same entry as its effects. Refusing it on every other chain would need them all to take part in each purchase,
so that any chain in trouble stopped the rest, against promise 4. A retry has the same keys, and so the same slot. To pay a receipt to only one player, [claim it by a transfer](../docs/commands.md#request-ids).

**An EXEC after a reconnection is unguarded.** On the new connection, MULTI and EXEC look exactly like those of a client that never sent WATCH. Redis is the same.

**A read may show a key past its deadline.** Expiry is a logged delete, so that no replica's clock can make a key go and come back. A chain that cannot commit could only refuse such reads,
and a replica would have to decide that by its own clock. Writes, and so every REQUIRE, see deadlines on the dot.

**A key in flight at a silent tail is unreadable while the managers have no majority.** In one history the tail committed the write and served it before it was cut off. In the other it never got it, and turns out
to be the only survivor. The other members hold the same bytes in both. The old value is stale in the first, and the new one is later undone in the second.

**A write that reaches the head just after a member has gone gets INDOUBT.** The head cannot know of a cut before it has missed something, and once it has passed the entry on, it cannot take that back.

**One stolen server key reads and forges everything.** Replicas must read and write all data, and the protocol assumes that nobody lies. Replacing the CA revokes a key, with no restart.

**Any user reads every key, and backups are not signed.** The users are a game's own back ends, and the backup's location is trusted as the disks are. Rights for each key, and signatures, would be new features.

**Names can be crafted to share a place.** That makes one page of a scan long, and no answer wrong. A secret seed would change every key's place on disk, and the scan cursors.
