- **Later.** This mend and its test went with [the fix that caused the bug](strain_patches_of_saves_fail_writes.md).
