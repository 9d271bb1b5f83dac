# A few slow readers hold up every other large reply

Script: `known_slow_readers_hold_streams`. **Open.**

- **Found by** the project's own documents, and then shown by independent testing of `283f004`.
- **How it showed.** Beside twelve MGETs of a thousand saves, each read at 1 MB a second, a reply of 2 MB had not come after 45 s.
- **Cause.** A stream keeps its part of the budget until it ends, and one of a thousand keys claims 4 MiB of 32.
- **Fix.** None has been tried yet. A stream could keep less, or the slowest be cut off while others wait.
- **Test.** The script, in `test/known`, which is expected to fail.
- **Cost.** None.
