# Status says that all is well while a blind spot refuses every new transfer

Test: `TestStatusShowsABlindSpotUntilIDsAreTrusted`. **Mended.**

- **Found by** a tester of [the blind spots without a clock](../lost-chains-together.md#no-clock-in-a-blind-spot).
- **How it shows.** After `restore --partial`, each new transfer from the restored slots gets `IDEXPIRED`, while `picket status` exits with 0 and no alert fires.
  On `e1856781` a program with UUIDv7s never meets a blind spot, so one may have been forgotten. Its transfers then begin to fail amid the roll to this release.
- **What to do.** The refusal itself names `picket chain trust-ids`, which ends it at once. Either release's command can be run before the roll. Nothing is lost, but a refused ID stays refused.
- **Cause.** A blind spot is a row of the chain's state, and no report tells the managers of it.
- **Fix.** Each node counts the chains that it heads and that have one, beside their keys. The sum is a problem in status, and an alert. The protocol's reports are unchanged, since no decision rests on it.
