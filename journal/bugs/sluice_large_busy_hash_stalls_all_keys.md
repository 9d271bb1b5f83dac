# A large hash whose fields keep running out stalls a follower on every key

Scripts: `sluice_large_busy_hash_stalls_all_keys`. **Open.** Nothing is lost.

- **Found by** a new tester of [a fix for such hashes](weir_busy_hash_is_put_off.md).
- **How it shows.** With 50,000 fields that run out 1 ms apart, the follower falls ever further behind, and exits with 1.
- **Cause.** For each batch of expiries in Picket's feed, `hearChange` builds a map of all the hash's timed fields, under the lock that each round needs.
- **Left to try.** Judge all of a page's removals of one key against one map.
- **Test.** `test/known/sluice_large_busy_hash_stalls_all_keys.py`, which is expected to fail. It needs Valkey 9.
