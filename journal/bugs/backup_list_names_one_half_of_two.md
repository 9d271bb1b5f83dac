# After a move and two losses, a restore's list may name one half where both are undone

**Open.** It has no script.

- **Who can meet it.** Two chains are lost in turn and restored from one backup, with no archive, and slots have moved since that backup.
- **How it shows.** The second list says "its home half is undone" (or away) of a transfer whose other half the first restore undid. It should say "both". The ID stays spent.
- **What to do.** Take a new backup after each restore. Otherwise compare the two lists: a transfer that is on both has no half left.
- **Cause.** The feed of the chain that had the slots still shows the transfer, and the first source to list one gives its wording.

Also, if a chain that a split made after the backup has been lost and restored, a later restore of another chain says that its feed "no longer has the next entry", and needs `--partial`. The remedy is the same.
