# Old disks still reopen slots that left and came back, after a roll back and forward, or in a restored chain

Scripts: `atlas_merge_back_still_reopens_old_rows`. **Open.**

- **Found by** a new tester of the fixes to rebuilds.
- **How it showed.** The same steps, and GET gives the old value while status counts the chain as writable. (a) With `--rollback`:
  the split and merge run on the new release, and the cluster is then rolled back to 07516e4a and forward again. (b) With no flag:
  the chain was once restored with `--chain`, before its disks were copied. The journal admits (b), but not (a). A `--tag` restore
  does not trigger it.
- **Cause.** By reading: (a) by reading: managers of 07516e4a drop `Holding.Splits` from the state that they store. (b) `SettleAs`
  exempts a chain for life once `Restoration.Done` is set (870a595c).
- **Fix.** None has been tried yet.
- **Test.** `test/known/atlas_merge_back_still_reopens_old_rows.py`, which is expected to fail.
