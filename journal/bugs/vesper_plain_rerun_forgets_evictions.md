# A plain import that waited for Picket forgot the evictions that it had seen

Script: `vesper_plain_rerun_forgets_evictions`. **Fixed.** `07516e4a` has it too.

- **Found by** a tester of the import, in three runs of three.
- **How it showed.** A second run saw evictions, and was interrupted while Picket was out. The master died. The third took its heir, exited with 0, and lacked 1,200 to 4,200 of 8,000 wallets.
- **Cause.** It compared the source with its folder only after it had reached Picket.
- **Fix.** It records a sign of loss straight after its first look.
- **Test.** `TestAPlainRunThatGivesUpEndsTheProofAndKeepsTheProgress`, seen to fail without the fix. The script holds, with and without `--control`.
- **Cost.** The folder is read twice.
