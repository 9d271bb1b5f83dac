# ioredis runs a refused script again if a player's name has NOSCRIPT in it

Scripts: `tally_ioredis_reruns_refused_script`. **Fixed.**

- **Found by** a new tester of the fixes, in the part on clients and connectors.
- **Promise.** B9, G18, and pipelines.md, which calls `pipeline()` safe.
- **How it showed.** A script refuses a purchase and quotes the name `xNOSCRIPTx`. ioredis runs it again behind the top-up that followed it, so it is charged: 300 coins are left, not 600. `multi()` holds.
- **Cause.** ioredis (Script.js) looks for `NOSCRIPT` anywhere in the error. `disarmed` looks only at the start, and `AppendError` escapes only `-READONLY`. By reading, Redis has it too.
- **Runs.** Broken in 2 of 2 at `86546d56`, and the control holds. `07516e4a` has it too.
- **Fix.** In a script's own error that word is sent as `\x4eOSCRIPT`.
- **Test.** `TestAScriptCannotHideAProtocolWordInItsError`.
- **Cost.** Such an error's text differs from Redis's.
