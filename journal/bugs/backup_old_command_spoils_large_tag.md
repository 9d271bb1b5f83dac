# A large player restored across releases kept a rental for good, or left the chain sealed

Scripts: `backup_old_command_spoils_large_tag`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on backup.
- **How it showed.** With a command of format 5, the keys were not counted and their deadlines never fired. With a head of format 5, the chain was sealed and then took no rows.
- **Cause.** The request for those rows was renamed with no format level.
- **Fix.** A node takes the old name too. The command asks whether the head knows the new one before it seals.
- **Test.** `TestAnOldCommandsFillOfATagIsCounted` in `internal/tools/backup`. Only the script shows the other direction.
- **Cost.** None.
- **Since then.** Commands and heads of format 5 [are refused](../old-formats.md), so the command no longer asks.
