# A cut that was stored amid the restore of a lost chain took the recent changes away

No script. **Fixed.**

- **Found by** reading the code.
- **How it showed.** A cut was taken just before the loss, and a slow archive stored it after `restore --chain` had begun. The command exited with 0 and went back to the cut before, without writes that the archive had.
  If it had sealed the chain already and was interrupted, no later run could go on, since the chain held "another backup".
- **Cause.** A new cut deletes `recent/`. The command passed over the missing files as needless, but kept to the older cut. And a restore could start over only from the very same cut.
- **Fix.** Once it has read the archive, the command counts the cuts again, and begins anew if there are more. A chain that was sealed for the cut before the newest is emptied and filled again.
- **Test.** `TestACutThatIsStoredAmidARestore` in `internal/tools/backup`.
- **Cost.** Two more listings of the storage.
