# A MULTI with a PING fails during a rolling upgrade from `29d0b81`

Script: `known_upgrade_multi_ping`. **Fixed.**

- **Found by** the project's own documents, and then shown by independent testing of `283f004`.
- **How it showed.** An upgraded node forwarded the EXEC to an old head, which refused it.
- **Cause.** `PICKET.REPLY` came with no new format.
- **Fix.** The session keeps its own replies, and splices them into the chain's as that passes, piece by piece. Heads still understand `PICKET.REPLY`, which `283f004` sends.
- **Test.** `TestASessionsOwnRepliesAreNotSentToTheHead` in `internal/server`.
- **Cost.** Such an EXEC's reply is copied once more.
- **Since then.** `PICKET.REPLY` is gone, with [the builds that sent it](../old-formats.md).
