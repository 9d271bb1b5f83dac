# The Python example did not fail over from one head

Script: `client_python_no_failover`. **Fixed.**

- **Found by** independent testing of `283f004`, in its `client` part.
- **How it showed.** With redis-py 4.3.4, it gave up after 30 s once the head of chain 0 had died.
- **Cause.** That release can never read the map again if the first node that it knows has failed, and the example kept the same client.
- **Fix.** The example makes a new client after such an error.
- **Test.** `TestExamplesEndWhenNodesDie` in `test`.
- **Cost.** None.
