# `picket init` failed in three regions that were well within the lease

No script. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on leases, as a lead.
- **How it showed.** On links of 220 ms it twice said that the lease was too short, for round trips of 289 and 322 ms.
- **Cause.** By reading, since it was not shown again on real processes: the first answers on a link also wait for its connection, and the command gave up at the first status that had such a figure.
- **Fix.** It fails only once the lease has been too short for 5 s. The figure follows the quickest recent answer.
- **Test.** `TestInitDoesNotTrustTheFirstRoundTrip` in `cmd/picket`.
- **Cost.** A lease that really is too short is refused 5 s later.
