# What the restore of one player undoes

**Problem.** `restore --tag` listed the transfers that cross its cut, and nothing else. A TXN that had credited 5,000 paid coins was undone with no word, along with its
ledger line. Its ID stays spent, so the payment's repeat answered 5,100 while the wallet held 100. The replaced keys were gone for good.

**Decision.** The restore names every write that it undoes, and saves the keys first. The options are reasoned, and only the chosen ones were built.

## Naming

The restore already read each entry of the tag's chains since the cut, to find transfers. It now also notes each entry that changed one of the tag's keys.
A TXN is listed by its ID. A plain command has no ID, and cannot be told from an expiry, so those are counted for each key.
If the entries do not reach back to the cut, the restore says that it cannot name them, and needs `--partial`, as it did for transfers.

| Rejected | |
|---|---|
| Free the undone IDs, so that a repeat pays again | A late retry of the very write that spoiled the player would run again |
| Compare the receipts at the cut with today's | A UUIDv7's receipt is forgotten after its retention, and no receipt says which keys it changed |

## Saving

| Option | |
|---|---|
| `TAGEXPORT` | It needs a client's address and password, where a restore has only an administrator's certificate |
| Replay the tag from the cut | It is free, but fails just when the list is incomplete, and the copy matters most |
| A new request to the head | It is the cheapest, but the nodes of a cluster that has yet to upgrade would not know it |
| **A member's snapshot, and the entries after it** | Chosen. It needs no history and nothing new of a node. It reads the whole chain once more, under `--rate` |

The file is synced before the restore begins. Clients may write until the restore's own entry, so afterwards the command reads up to that entry, and rewrites the file and the list if need be.
If it dies in between, the file lacks those last writes.

## Measured

Four connections sent TXNs to one wallet throughout each of four restores. Those named 1,057 to 1,597 TXNs. Each time the saved wallet was the cut's plus exactly those, and the final one was the cut's plus all the others.

## Independent testing

An encrypted backup's restore left the player's keys in the clear. The file is now encrypted for `--identity`.

In 14 restores under TXNs, amid splits, kills and pauses, the named TXNs and the saved ones were exactly those that had been undone. One met the slot's move, and changed nothing.
Restores on `e1856781` and on mixed clusters held too. With a read-only folder nothing was changed. Nor was it on a chain whose only copy was damaged, where the refusal takes 36 s and `--no-save` works.
Of six runs on a tag of 14 MB that were killed and repeated, two had files that lacked their last 22 and 24 TXNs. All of those were named.
