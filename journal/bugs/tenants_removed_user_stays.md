# A removed user went on reading and writing, unseen

Scripts: `tenants_removed_user_stays`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on users and tenants.
- **How it showed.** By reading slowly, it made about 60 writes 35 s after the reload. `CLIENT LIST` and `CLIENT KILL` did not find it.
- **Cause.** Requests that had been read but not begun ran under the old rules, and a connection that had stopped reading was not listed.
- **Fix.** No request begins once its user is removed or changed. It gets `UNAVAILABLE`, and not `NOAUTH`, so that a client whose rules were only changed tries again. The connection is listed until it closes.
- **Test.** `TestARemovedUserBeginsNoRequestAndStaysListed` in `internal/server`.
- **Cost.** One atomic load for each request.
