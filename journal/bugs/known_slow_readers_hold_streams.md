# A few slow readers hold up every other large reply

Script: `known_slow_readers_hold_streams`. **Fixed.**

- **Found by** the project's own documents, and then shown by independent testing of `283f004`.
- **How it showed.** Beside twelve MGETs of a thousand saves, each read at 1 MB a second, a reply of 2 MB had not come after 45 s.
- **Cause.** A stream keeps its part of the budget until it ends, which may take any time, and all streams stood in one queue for it.
- **Fix.** A stream that would have to wait is first measured. One of up to 8 MiB has a part of its own, in which every turn ends soon. Longer ones still wait for each other: each keeps one instant open, so only so many fit, and cutting the slowest off would let none finish.
- **Test.** `TestABriefStreamDoesNotWaitForLongOnesToEnd` in `internal/server`.
- **Cost.** 8 MiB more in the budget, and up to 8 MiB of a reply is made twice when streams are short of memory.
