# After clocks are set right in small steps, a lock ends 8 s early

Scripts: `mirror_creep_ends_lock_early`. **Fixed.**

- **Found by** a new tester of the third fix to [clocks that go wrong together](clocks_wrong_together.md).
- **Promise.** "A wrong clock makes a deadline late, and not early" (docs/use/expiry.md). Here every clock is right from before the key is set.
- **How it showed.** All clocks were 69 s behind, and were set right in steps of up to 9 s. Two nodes of three were then restarted in order. The head's `TIME` was 8.8 s behind theirs,
  and status had no problem. `SET lock first NX EX 8` was answered, the head got SIGTERM, and 0.1 s later a second client had the lock.
  In one run with no restart, a further step of 2 s ended a lock of 24 s after 13.2 s (22.0 s on `07516e4a`), and a write found a key 5 s past its deadline.
- **Cause.** ef48b024. Once `crept` is spent, `follow` leaves the trusted time up to 10 s behind the clocks with `jump == nil`, so the reading is sure, and lifetimes count from it.
  `crept` is each process's own. One that starts has a fresh allowance, and steps to the clocks at once. By the code, the nodes then differ for up to 64 times the lag, ten minutes.
- **Runs.** `323a0072` failed 2 of 2, and the control held. `07516e4a` held (8.1 s), so this is new.
- **Fix.** A belief records how far it is held back, and the reading spans from the trusted time to the clocks'. Lifetimes count from the later, and keys are deleted by the earlier.
  The first version forgot that distance whenever the clocks did not pin their median down, as with two machines silent and a third stepping. Its test showed it. It now stands until a majority says otherwise.
- **Test.** `TestLifetimesCountFromTheClocksWhileTheTrustedTimeIsHeldBack` in `internal/protocol/timeofday`, which failed before. The script and its control then held.
- **Cost.** For up to ten minutes after such a creep, expiry is up to 10 s late, and writes to keys that are due get TRYAGAIN.
