# The drill of the moment overlooked a repeat that was in doubt

**Fixed,** in the drill. The store had kept its promise.

- **Found by** CI: `moment` with `min-replicas` 2 said that a chain with a dead tail refused reads "although no write was in doubt".
- **Cause.** The record has that write. Its first attempt went to a dying member, and never reached the head. Its repeat was logged 4 ms after the death, and ended `INDOUBT`. The drill counted only first attempts.
  A line hid this whenever a middle member died too, since those behind it never got the entry, and served the key. In [a star](../stars.md) all get it.
- **Fix.** A repeat counts if it ended `INDOUBT`, which only a logged attempt does (W4). It must then have been sent before the head could know of the death, like a first attempt. The run's record has no other such repeat.
