# A chain with a silent member expires nothing while the managers have no majority

Scripts: `audit_no_expiry_in_outage`. **Open.**

- **Found by** a tester's record of clients. `07516e4a` has it too.
- **How it shows.** Two managers die, and then a node. `GET` shows each rental past its end, with a TTL of 0, for the whole outage.
  The manual said that a chain which "only lacks a member" expires keys without a majority. That is so only if the member has been removed, which it now says.
- **Cause.** An expiry is an entry of the log, and none commits while a member of the view is silent.
- **Fix.** None has been tried. A replica could hide such keys by its own time, but replicas' times differ, so a key could go and come back (promise 2). To refuse the read would break promise 4.
  No write is wrong: one that depends on the key finds it gone.
