# TAGERASE over one bad bit panicked the head

Scripts: `economy_erase_panics_on_damage`, `disk_erase_damaged_receipt`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on economy.
- **How it showed.** A lasting receipt was damaged. The client's retries could kill all five members.
- **Cause.** A damaged reading finds nothing, and the erasure indexed the receipt without asking whether it was found.
- **Fix.** It asks. The head then learns of the damage, drops the effects and answers TRYAGAIN, as for any write.
- **Test.** `TestErasureOutlivesAReceiptThatIsMissing` in `internal/command`.
- **Cost.** None.
