# A frozen node slowed every round of an archive's recent changes

No script. **Fixed.**

- **Found by** independent testing of `283f004`, as a lead.
- **How it showed.** While a chain's members were frozen, each round took 5 s for all chains, so another loss would have cost that much.
- **Cause.** A round waits for every node that it asks.
- **Fix.** A node that fails a round is not asked again until it answers, which is tried beside the rounds. The one round that finds it frozen still takes 5 s.
- **Test.** `TestNoRoundAsksASilentNodeAgain` in `internal/tools/backup`.
- **Cost.** None.
