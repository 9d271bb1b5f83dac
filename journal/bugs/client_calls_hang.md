# With short deadlines the Go client hung, or never left a silent head

Scripts: `client_calls_hang`, `client_silent_link_kept`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on client.
- **How it showed.** Calls outlived their contexts by minutes, or all went on going to a head that could not be reached.
- **Cause.** Only a caller that stayed for 2 s could find a link silent. The requests of those that left filled rueidis's queue, which heeds no context.
- **Fix.** When a caller leaves, the link waits in its place with a PING, and drops itself and marks the node down if that meets silence. A link has at most 1,000 unanswered requests, and further calls wait under their contexts.
- **Test.** `TestImpatientCallersLeaveASilentHead` and `TestCallsHeedTheirContextsHoweverManyAreUnanswered` in `client`.
- **Cost.** Two channel operations for each request, not measured.
