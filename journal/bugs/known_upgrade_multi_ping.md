# A MULTI with a PING fails during a rolling upgrade from `29d0b81`

Script: `known_upgrade_multi_ping`. **Open.**

- **Found by** the project's own documents, and then shown by independent testing of `283f004`.
- **How it showed.** An upgraded node forwarded the EXEC to an old head, which refused it.
- **Cause.** `PICKET.REPLY` came with no new format. Builds from `283f004` on all know it.
- **Fix.** None has been tried yet. The forwarding node could keep such replies to itself.
- **Test.** The script, in `test/known`, which is expected to fail.
- **Cost.** None.
