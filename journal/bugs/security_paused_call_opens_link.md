# One paused call let a link take a head's memory

Scripts: none. **Fixed.**

- **Found by** the project's own documents.
- **How it showed.** In a test. A head had no memory left for queues, and one forwarded call waited for room for its reply. The head then read all that the other node sent, ten times its bound.
- **Cause.** The note that ends a pause comes on the same link, so a link with a paused call was always read.
- **Fix.** It is left unread while 32 KiB of its calls wait only for a replica or the disk, since those end without any note. Calls in a paused call's own lane are still read, and their own node holds that client to its share.
- **Test.** `TestAPausedCallDoesNotOpenItsLinkToAllElse` in `internal/server`.
- **Cost.** While a head's memory is used up, a large forwarded reply takes its turn with the link's other requests.
