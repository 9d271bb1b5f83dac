# A split never ended under heavy saves

Scripts: `strain_k30_split_never_catches_up`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on heavy loads.
- **How it showed.** With 200 clients each saving 40 KB, a split of 8 MB lasted as long as the load.
- **Cause.** The target asks for the freeze only after a round of at most 16 batches, and nothing slowed the source. The source also counted the writes to the slots that stay toward the 32 MiB that a copy may lack.
- **Fix.** If a round is not a quarter smaller than the last, the source holds the moving slots' writes for up to 250 ms, or until the freeze (S2). It keeps only those slots' changes.
- **Test.** The simulator's story of moves with setbacks, with the mutant `S2 a source slows the writes on which its copy does not gain`.
- **Cost.** Those writes wait up to 350 ms longer. During a move the source's head filters each entry as it applies it, and not later. Neither was timed.
- **What is left.** A copy still starts again if over 32 MiB of changes to its slots gather between two of its requests.
