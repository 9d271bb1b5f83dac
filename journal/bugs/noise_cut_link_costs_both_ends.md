# A cut link cost both of its ends, if the host had just stalled

Scripts: none; `picket-lab drill cut-link --seed 1 --noise 3` showed it. **Fixed.** `e1856781` has the same code. No answer was wrong.

- **How it showed.** n2 was removed from 21 chains and n7 from 10, in one round. Neither was quarantined, and status named no problem while the link stayed cut.
- **Cause.** Every process had been frozen for 800 ms, 2 s before the cut. Every node then says that it is short of CPU, which counts for seven leases, and M6 gave no verdict
  on a node among such peers. After three leases M2 acted alone. It goes by the order of each chain, so it gave up different ends.
- **Fix.** Among busy nodes, M6 now judges a lone link that has been silent for those same three leases. It runs before M2 in a round, so every chain gives up the same end.
  A node that many peers find silent is still left to M2, since a starved one looks like that.
- **Cost.** That end leaves all of its chains, and not only those that it shares with the other: 45 for 31 in this run. Chains stand still no longer than before.
- **Test.** A story in `plan/testdata/quarantine`.
