# The export of a very large tag never finished

Script: `economy_large_export_never_ends`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on economy.
- **How it showed.** With 26 million members, `picket tag export` failed after a minute.
- **Cause.** The node counts the whole reply before its first byte. The Go client took 2 s of silence for a dead node and started again, and the command ended after a minute.
- **Fix.** An export has a connection of its own, which does not count as silent while the node answers on another. The command's minute covers only a first, short read.
- **Test.** `TestAnExportMayBeSilentWhileItsNodeAnswers` in `client`.
- **Cost.** A client library's own limit still ends an export that is silent for about 150 s, which would take some 700 million members.
