# Copies of two managers took over a third that had been replaced

Scripts: `identity_clone_after_replace`. **Partly fixed.**

- **Found by** independent testing of the fixes for identity.
- **How it showed.** A replaced manager's address is in the others' folders, so their copies called it. While the originals were down it followed the copies, and the true managers never elected again.
- **Cause.** A caller from another address was refused only while the original answered.
- **Fix.** It must also have one of our addresses in its `--peers`, as a true replacement does. A manager takes bars only from its own managers, too.
- **Test.** `TestBothOfAManagersPortsCheckTheCaller` in `internal/manager`.
- **Left.** The copy's nodes learn that address too. They are stopped there as namesakes, but one whose original is down just then is let in: the runbook says to give a copy a network of its own.
