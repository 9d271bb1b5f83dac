# A key with an empty name stalled a follower

Scripts: `movein_empty_key_name_stalls_follow`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on moving in and out.
- **How it showed.** `keys in different slots`, for ever.
- **Cause.** The Go client took an empty key for none, and routed the TXN by a later word.
- **Fix.** A `Txn` records whether it has a key.
- **Test.** `TestAKeyWithNoNameIsFollowed` in `internal/tools/importer`.
- **Cost.** None.
