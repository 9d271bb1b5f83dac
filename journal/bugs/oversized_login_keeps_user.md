# A login that was too large left the connection its earlier user

No script. **Fixed.**

- **Found by** independent testing of the fix for refused logins.
- **How it showed.** An `AUTH` of over 4 MiB was refused, and the requests behind it ran as the user before.
- **Cause.** A request of that size is skipped unread, so it never reached the code that logs a connection out.
- **Fix.** A skipped `AUTH` or `HELLO` logs it out too.
- **Test.** `TestALoginThatIsTooLargeLeavesNoUser` in `internal/server`.
- **Cost.** So does such a `HELLO` with no `AUTH` in it, since only the name is read.
