# A chain that was known to lack acknowledged writes went on serving reads

Scripts: `known_halted_chain_reads`. **Fixed.**

- **Found by** the project's own documents, and then shown by independent testing.
- **How it showed.** After a node had returned with a write that its chain lacked, writes were refused, but GET gave the older value.
- **Cause.** The halt was meant to leave reads, so that an operator could look at the data.
- **Fix.** A halted member closes its gate and refuses reads with the same TRYAGAIN. That holds for the managers' alarm too, since any chain may then have forked.
- **Test.** The sixth story of `internal/protocol/chain/testdata/copies`. `expectHalted` in `test/histories_test.go` now requires that reads are refused; the test reads each history once the other's nodes are declared lost.
- **Cost.** Availability: a halted chain serves nothing, and after the managers' alarm no chain does until the rebuild.
