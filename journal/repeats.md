# What a repeat may be told

## The problem

Independent testing of `07516e4a` found five ways in which a paid order, or one that was still on its way, got an error
that means "not applied". Each came from a check that stood before the look at the ID, or from an error that looked
stored and was not. All below is reasoned; nothing was timed.

## The rule

An error is an ID's outcome only if it comes from the receipt, or if the words are malformed, so that no attempt can run.

- **Missing code does not stop the look.** A TXN whose script is unknown, or whose libraries are gone or too large, goes to its chain without them.
- **Rights and the format do.** A user who may not send the steps may not see their reply, and a node at format 8 cannot name a user to the head.
- **Every other error ends with `(this attempt only)`,** unless its first word says so. A node adds that in one place, to whatever it
  refuses of a well-formed request with an ID, so a new check cannot forget it. The head adds it where it stores nothing.

A new first word would be plainer, but programs and libraries match `NOPERM`, `NOAUTH` and `NOSCRIPT`. Marking the *stored* errors
instead would fail safe, but old receipts must give their first bytes.

## Knowing an EVALSHA without its source

The digest hashes the source, so it cannot be made from the SHA-1.

| Option | Against |
|---|---|
| Answer as `OUTCOME` does | Other steps under the ID would get a success that is not theirs |
| `INDOUBT` for a used ID | A client that waits for `NOSCRIPT` before it sends the source would never end |
| Replicate the scripts | Shared state, and `SCRIPT FLUSH` would still lose them |
| A new digest, by SHA-1 | The older release would answer `IDREUSED`, so it needs a format level |
| An alias row beside the receipt | A row for each order, and a hash of the steps that an erasure misses |
| **Two more marks among the receipt's owners** | A trick of the encoding, and 64 bits in place of 128 |

The older release takes those marks for an owner that nobody has, so no level is needed. They count only among the uses of one ID in one slot, and only when
the source is missing. An erasure drops them, though one that the older release runs does not. One bit of them says whether the script kept to its `KEYS`.

## A wrong guess

A TXN that is answered by its routing key's use of the ID leaves a pointer, so that it gets the same answer under another routing key.
At first that held for `IDREUSED applied` too. `TestAnIDIsNotCalledRefusedIfAnyOfItsOwnersHasPaid` showed the harm: a player who had
got nothing was told "applied" for their own order, because another had paid. Now only a refusal is kept so. Steps that a stranger's routing key has
answered with `IDREUSED applied` still run, once, under their own.
