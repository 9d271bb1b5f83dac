# An import failed while a node of f1a3a4a served

Script: `vesper_import_fails_on_older_nodes`. **Fixed.** [A fix](petrel_newest_cursors_wait_out_reshape.md) had caused it.

- **Found by** that fix's tester, in three runs of three.
- **How it showed.** `picket import` exited with "bad cursor". Nothing was lost.
- **Cause.** To read chain 0 alone, it gave the other chains the cursor `END`, which that release does not know.
- **Fix.** It gives them all `NEWEST`.
- **Test.** None in the project. The script holds, with and without `--control`.
- **Cost.** None.
