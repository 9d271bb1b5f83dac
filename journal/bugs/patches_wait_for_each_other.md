# Patches of large values could wait for each other forever

**Fixed.** No release had it: it came with the limit on patches that pass a stuck window.

- **Found by** a review of that limit, by someone who had not written it.
- **Cause.** A write whose reply is over 64 KiB waits to be first on its connection, and keeps its turn meanwhile. If such writes had the 8 MiB that patches may take,
  a patch ahead of them never began. Nor did any other patch of a large value on that node.
- **Mend.** The limit does not apply to a connection's first write while later ones of that connection are under way.
- **Test.** `TestAPatchIsNotHeldUpByThoseThatWaitBehindIt` hangs without that.
- **Left** (reasoned, not run). A client that reads large replies slowly can delay other clients' patches of large values, until it has read them or is cut off.
