# An FCALL held back the replies that were ready before it

Scripts: `bobbin_call_doubles_wait_of_whole_chain`, `bobbin_call_doubles_wait_of_write`. **Fixed.**

- **Found by** a new tester of [the fix for late calls](quill_late_fcall_refused_on_healthy_cluster.md), which caused it.
- **How it showed.** While slot 0's chain hung, a whole chain's `GET` between a watched transaction and an `FCALL` took 2.6 s, where 1.5 are promised.
- **Cause.** The call began its own wait after the transaction's, and the connection wrote nothing meanwhile.
- **Fix.** While it waits, it advances the earlier requests every 10 ms, and writes their replies. A first fix wrote only those that were ready at once, and the tester showed that a `SET` still waited.
- **Test.** `TestACallThatWaitsForTheLibrariesHoldsBackNoReplyThatIsReady` in `internal/server`.
- **Cost.** A goroutine for each such wait. That call, and what follows it, still wait twice: [calls need that chain](functions_need_first_chain.md).
