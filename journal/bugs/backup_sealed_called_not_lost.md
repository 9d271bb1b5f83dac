# A sealed chain was called "not lost" while a member joined it

No script. **Fixed.**

- **Found by** the test that is now `TestASealedChainIsKnownAsSuchWhileAMemberJoins`, which failed on a busy machine.
- **How it showed.** With heads of `283f004`, a second run of `restore --chain` was refused, and the chain stayed sealed until a third.
- **Cause.** While a member joins, the status says `changing` and not `restoring`. The command then asked the head, but under a name to which such a head says nothing. It also took a head that could not be asked for one that is not sealed.
- **Fix.** It asks under the restore's own name, and says so if it got no answer.
- **Test.** That test, whose last run now always sees `changing`.
- **Cost.** In that case the archive's recent changes are read twice.
