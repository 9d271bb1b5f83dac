# The Python package could say `Denied` of an applied TXN

**Fixed.** No release had it.

- **Found by** reading redis-py's source, and then shown with mock nodes, under redis-py 4.3.4 and 7.4.0.
- **Cause.** redis-py's parsers turn errors into classes of their own, and raise some even from inside a reply. A script may return an error in a table.
  With `NOAUTH` the package said `Denied`, with `LOADING` it sent the request again, and with `MOVED` redis-py 7 raised a `ValueError`.
- **Mend.** The package's connections have a parser with no table of classes, so each error keeps its whole text, and only a whole reply is judged.
- **Test.** `TestPackagesJudgeEachReply`, with "nested", and `TestPackagesTour`, with a real script.
