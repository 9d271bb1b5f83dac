# A blob file that was cut short served another save

Scripts: `disk_short_blob_serves_other_save`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on disk.
- **How it showed.** HGETALL gave one slot the save of another, and RENAME stored it on all replicas.
- **Cause.** A short read went on to the checksum, with the previous value still in the buffer. Saves that end in their own CRC-32C all have the same one.
- **Fix.** A short read is damage. From format 7 on, the checksum of a new value is a hash, which such saves do not share.
- **Test.** `TestABlobFileThatIsCutShortServesNoOtherValue` in `internal/store`.
- **Cost.** None.
