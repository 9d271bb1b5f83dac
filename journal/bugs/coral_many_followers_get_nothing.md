# Many Go readers of large entries all get nothing

Script: `coral_many_followers_get_nothing`. **Open.** It loses nothing. `07516e4a` has it too.

- **Found by** a tester of the clients, on `a864a0e2`, in two runs of two.
- **How it showed.** Sixty clients that followed entries of 3 MiB at one node together got nothing, with no error. Ten got 48 MiB a second.
- **Cause,** by reading. A page waits its turn in silence, and is charged even if its connection has gone. The client gives a link up after 2 s, and asks again at the back of the queue.
- **Not tried,** for lack of time to test a fix. Vouch for a read that has met silence, as for a write, or drop a page whose connection has broken.
- **Test.** `test/known/coral_many_followers_get_nothing.py`, which is expected to fail.
