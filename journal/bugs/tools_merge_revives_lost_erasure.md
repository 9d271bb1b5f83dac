# After `restore --chain`, a merge strikes out the replies of new purchases, and blocks `restore --tag`

Scripts: `tools_merge_revives_lost_erasure`. **Open.**

- **Found by** a new tester of `07516e4a`, in the part on the operator's tools.
- **How it showed.** The repeat of a purchase that was made after the last erasure gets `IDERASED applied`. `restore --tag`, from
  a backup taken after it, says "it has been erased since". Nothing applies twice.
- **Cause.** By reading: the restore sets the chain's count of erasures back (here 4 to 1). The split had copied every tombstone,
  also of slots that stayed (`Portion.shares`, command/portion.go), and the merge brings the old, higher number home
  (`mergeShared`, install.go). Each receipt with a lower count is then `struckOut`.
- **Fix.** None has been tried yet.
- **Test.** `test/known/tools_merge_revives_lost_erasure.py`, which is expected to fail.
