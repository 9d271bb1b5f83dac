# A manager that could not stamp its folder took a copy for its own

Script: `yarrow_unstamped_copy_passes_for_own`. **Fixed.** The account is in [yarrow_unreadable_record_hides_left_folder](yarrow_unreadable_record_hides_left_folder.md).
