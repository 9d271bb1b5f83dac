# Streamed unions lie outside the budget

Scripts: `strain_k69_unions_outside_budget`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `strain`.
- **How it showed.** Promise (docs/use/commands.md, Connections; docs/run/deploy.md): 680 MiB for all requests and replies, and a node
  takes its --cache and at most about 1 GB more. Steps: 200 clients ask for a ZUNION of 73,000 members with scores (--pick: an
  SRANDMEMBER), several times over, and read at 300 KB a second. Expected: the node's live heap, as its admin port gives it after
  a collection, stays under 680 MiB. What comes: each of up to 157 streams keeps its result, over 5 MB, and claims 260 KiB. Only
  the number of streams bounds it. --control asks for the same members by ZRANGE (or SMEMBERS), whose reply is as long.
- **Cause.** By reading: `streamSize` counts none of the results that the streams hold.
- **Fix.** A read records the result that it holds, and its stream claims that in `Budget.Results`. While others wait for that
  memory, it goes to [a spool](../spools.md).
- **Test.** `TestAStreamClaimsTheResultThatItKeeps`.
- **Cost.** About five of the largest unions are open at once, and the rest wait.
