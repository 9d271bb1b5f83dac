# Results that came late in an EXEC took a node past its memory bound

**Fixed.** It was never released for scripts.

- **Found by** a tester of [spools](../spools.md).
- **How it showed.** 150 steady readers each sent a MULTI of a large HGETALL, a script with a reply of 7 MB, and a longer HGETALL.
  The node passed its cache and a gigabyte.
- **Cause.** A stream claims what it holds at its first piece. All were admitted, and then each made its script's result.
- **Fix.** An EXEC that only reads claims in advance the largest result that any command after its first may make: 8 MiB for a
  script, set algebra or a random pick. The tester's script then peaked at 539 MiB, in one run.
- **Test.** `TestAnExecsFirstPieceClaimsItsLaterResults`, in `internal/command`.
- **Cost.** Only about five such EXECs with replies of over 1 MiB are open at once, even if their results are small. An EXEC that
  only reads looks through its commands once more.
