# A refused run emptied the list of keys that were left out

Script: `vesper_refusal_blanks_left_out_list`. **Fixed.**

- **Found by** a tester of the import, in three runs of three.
- **How it showed.** After a refused run and a resumed one, about 95 of 200 unfit keys were neither in Picket nor in `left-out.txt`.
- **Cause.** Loading the folder for another job cut the list at once, and the progress on disk still counted its bytes. The next run padded it with zeros.
- **Fix.** A run saves its job, and then cuts the list, only once it begins.
- **Test.** `TestAPlainRunThatGivesUpEndsTheProofAndKeepsTheProgress`, seen to fail without the fix. The script holds, with and without `--control`.
- **Cost.** One more sync at the start.
