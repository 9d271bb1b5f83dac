# Go clients get no answer while read-only scripts queue for 2 s

Script: `coral_busy_scripts_answer_no_go_client`. **Open.** It loses nothing. `07516e4a` has it too.

- **Found by** a tester of the clients, on `a864a0e2`, in two runs of two.
- **How it showed.** Sixty clients each ran a script of 0.1 s with `EvalRO`. None was answered in 20 s, where go-redis got 189 answers.
- **Cause,** by reading. As for [the feed's pages](coral_many_followers_get_nothing.md): only exports and long writes may meet silence, so each read is sent again just before its turn.
- **Not tried,** for lack of time to test a fix. The same fix would mend both.
- **Test.** `test/known/coral_busy_scripts_answer_no_go_client.py`, which is expected to fail.
