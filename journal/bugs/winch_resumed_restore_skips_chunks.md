# A lost chain's restore that was run again skipped archived rows

Script: `winch_resumed_restore_skips_chunks`. **Fixed.** It lost data, and a fix had caused it: `07516e4a` holds.

- **Found by** a tester of the operator's tools, on `a864a0e2`, in three runs of three.
- **How it showed.** A split's source was lost, and its restore was interrupted. The target then came back with half of the slots. The second run exited with 0, and lacked 20 of 20 purchases that the archive had.
- **Cause.** A run goes on after the count of chunks that the chain has taken. Chunks with no row of the chain's slots are not counted, so with fewer slots that count reached further.
  The seal's name had the slots for a gathering, which had had the same bug, but not for a restore from the chain's own files.
- **Fix.** Both names have the slots, so such a run starts over. The third kind of filling sends whole files, whatever the slots.
- **Test.** `TestARestoreFromAChainsOwnFilesStartsOverIfItsSlotsHaveChanged`, seen to fail without the fix. The script holds, with and without `--control`.
- **Cost.** The first run's work is lost in that case.
