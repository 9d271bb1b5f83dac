# After a failover, a follower deletes the evicted keys that it had stopped for

Scripts: `ferry_failover_hides_evictions`, also with `--live`. **Fixed.**

- **Found by** a new tester of the fix that asks every holder of a key (`93cff49b`).
- **Promise.** import.md: it stops if any key is evicted, and then "changes nothing in Picket, which may now have the only copy".
- **How it showed.** A master evicted 286 of 1,000 wallets, and the import stopped. After a `FAILOVER` to a replica with more memory, the same command deleted all 286 in Picket, said `safe to switch`, and exited with 0. With `--live`, the follower that is waiting for more `maxmemory` does so by itself.
- **Cause.** A replica gets each eviction as a `DEL`. `history.continues` asks an heir only for its own count, and nobody asks its ancestor. `noteEvictions` saves only `Allowed`, which is dropped for another process, and `errEvicted` saves nothing. Evictions between two runs pass too (1 of 1), though the old master is up to be asked.
- **Runs.** Broken in 2 of 2, and in 2 of 2 with `--live`. Both controls held. `93cff49b^` has it too, so that fix was incomplete. `07516e4a` follows evictions as deletions by design, so the script does not apply to it.
- **Fix.** An eviction that is seen is saved in `--dir`, and then no heir continues that look. A master that has been replaced is also asked for its count, at its old address or among the replicas. If it is gone, it passes only if its policy was `noeviction`. A plain import and a cluster use the same check.
- **Test.** `TestAFailoverHidesNoEviction` in `internal/tools/importer`. It follows one Redis; no test has the failover in a cluster or a plain import.
- **Cost.** Under a writer, the crash of a master with an evicting policy needs `--same-source`. Asking one that is silent takes up to 20 s.
