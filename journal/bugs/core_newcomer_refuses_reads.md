# A member that had just joined refused clean reads for a whole outage

Scripts: `core_newcomer_refuses_reads`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on core.
- **How it showed.** A member fell silent and the majority went before a view with a newcomer had opened. That node answered TRYAGAIN for keys that the other members served.
- **Cause.** The newcomer is unproven until its view opens, and waited for that. Only "elsewhere" makes the router try another member.
- **Fix.** While a mate is silent and an earlier member is not, an unproven member answers "elsewhere" at once. Keys that were being written stay unreadable, as with a silent tail.
- **Test.** The last story of `internal/protocol/chain/testdata/reads`.
- **Cost.** None.
