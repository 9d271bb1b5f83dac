# Following verify's advice made a wrong copy the majority

No script: it takes bad memory or a bug on two nodes. **Fixed.**

- **Found by** reading the advice. It was then shown on three real nodes, with values changed behind their checksums.
- **How it showed.** n2 was the odd one in one chain, and n3 in another. n2 was emptied as advised, and copied the other chain from n3. Verify then called n1 the odd one, which had the only right copy.
- **Cause.** The advice for a chain took no account of the others.
- **Fix.** `picket verify` advises emptying a node only if it is outvoted in every chain that differs. Otherwise it leaves the chains to the scrub, which mends each alone (D7), and says how to hurry that.
  Status sees one chain at a time, and gives the old advice if a scrub could not mend it. The runbook says to verify first.
- **Test.** `TestNoNodeIsEmptiedThatCouldCopyAnotherChainsOddOne` in `internal/tools/backup`.
- **Cost.** That remedy takes a rolling restart, or the wait for those chains' turns.
