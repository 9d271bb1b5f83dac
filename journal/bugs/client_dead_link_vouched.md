# The Go client waited on a dead connection for long writes

Scripts: `client_dead_link_vouched`. **Fixed.**

- **Found by** independent testing of the fixes for the client.
- **How it showed.** A firewall forgot the client's connections twice. The second time, Commits hung for minutes. No release had this.
- **Cause.** The connection for writes that had met silence stayed open from the first time, and its node vouched for it on a new one.
- **Fix.** Such a connection, or one for exports, is replaced if it has been idle.
- **Test.** `TestAnIdleLinkForLongRequestsIsNotTrusted` in `client`.
- **Cost.** A dial for each such request after a pause. One that dies while it owes a reply looks like a long request, so both are given up after 10 s. That limit doubles each time, and a request of a minute is sent four times (`TestALinkThatDiesAmidALongRequestIsGivenUp`).
