# The clients of a copy of a cluster reach the original

Scripts: `identity_clone_client_hits_original`. **Open.**

- **Found by** independent testing of the fixes for identity.
- **How it showed.** A copy from disk images had one node up. A client that was given only that node erased players in the original.
- **Cause.** The copy's map lists the original's addresses for the nodes that have not started, and both have one ID.
- **Fix.** None so far. A stock client follows those addresses and says nothing that the original could check. The copy could leave out the nodes that have not reported to its managers, but a true cluster must list those when its managers have restarted or are cut off. The Go client could compare managers as nodes do (I5), which was not tried. The runbook now requires a network of its own for any such copy.
- **Test.** The script, in `test/known`, which is expected to fail.
- **Cost.** None.
