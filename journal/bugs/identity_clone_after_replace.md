# Copies of two managers took over a third that had been replaced

Scripts: `identity_clone_after_replace`. **Fixed.**

- **Found by** independent testing of the fixes for identity.
- **How it showed.** A replaced manager's address is in the others' folders, so their copies called it. While the originals were down it followed the copies, and the true managers never elected again.
- **Cause.** A caller from another address was refused only while the original answered.
- **Fix.** It must also have one of our addresses in its `--peers`, as a true replacement does. A manager takes bars only from its own managers, too.
  The copy's nodes learnt that address too, and could take the name of an original that was down. So managers that find themselves at new addresses now make earlier replacements void (I8).
  A folder of `24e875b` or earlier does not say where it was used. Its manager names a replacement to the nodes only once that has taken its note, which the original's does not.
- **Test.** `TestBothOfAManagersPortsCheckTheCaller`, `TestAnEarlierReleasesFolderNamesAReplacementOnlyOnceThatAnswers` and `TestACopyOfAClusterNamesNoneOfTheOriginalsProcesses` in `internal/manager`.
- **Cost.** Whoever changes most of `--peers` at once must give the replacements' addresses there too.
