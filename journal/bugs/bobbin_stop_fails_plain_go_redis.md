# A planned stop failed every call of a plain go-redis client that watches

Scripts: `bobbin_stop_fails_plain_go_redis`. **Fixed,** by undoing its cause.

- **Found by** a new tester of [more warnings at a planned stop](quill_planned_stop_still_fails_watch.md), which caused it.
- **How it showed.** After one SIGTERM, about 2,250 calls of `redis.NewClient` failed, against 175 on `07516e4a` and 270 before that change.
- **Cause.** Each `Watch` of another slot got `READONLY`, which ends the connection of a client that has no map. The next one's first `SET` then got `MOVED`.
- **Fix.** A host gets one warning in 50 ms again. The bug that the change had narrowed is no worse, and the change had not ended it.
- **Test.** The tester's script was run again. The project has no test of its own for this.
