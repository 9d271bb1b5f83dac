# An admin turned the audit log off with one field

Scripts: `security_admin_evades_audit`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on security.
- **How it showed.** A hand-made request with `scrub` set read a chain, or replaced a player, with no line in any log.
- **Cause.** The node believed that field for every action and caller.
- **Fix.** Only a digest that a server asks for goes unlogged.
- **Test.** `TestACallerCannotPassAnActionOffAsAScrub` in `internal/tools/backup`.
- **Cost.** None.
