# A backup that was carried on past a split and a merge kept an erased player

Script: `thorn_carried_on_after_split_and_merge`. **Fixed.** The account is in [thorn_carried_on_after_called_off_merge](thorn_carried_on_after_called_off_merge.md).
