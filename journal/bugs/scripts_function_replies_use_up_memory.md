# A function's large reply is outside the node's budget for replies, so slow readers use up its memory

Scripts: `scripts_function_replies_use_up_memory`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `scripts`.
- **How it showed.** Promise (docs/use/commands.md, Connections; docs/run/deploy.md): all requests and replies together take at most 680
  MiB, and a node uses its --cache and at most about 1 GB more. Steps: 300 connections each call a read-only function that returns
  a player's eight saves of 1 MB, and read 0.5 MB a second. Expected: the node stays within its 64 MiB of cache and 1 GB. Comes:
  it takes about 1,440 MiB. With EVAL_RO it takes 590. --control sends the same code with EVAL_RO.
- **Cause.** By reading: `keepOpen` (server/pipeline/large.go) knows a script by `Sources()`, which `parseScript` fills only for
  `EVAL`. So the mend for `EVAL_RO` misses functions.
- **Fix.** That of [the unions](strain_k69_unions_outside_budget.md): the claim goes by what the read holds, and no longer by the
  kind of request.
- **Test.** `TestAStreamClaimsTheResultThatItKeeps`.
- **Cost.** Large replies of functions take turns, as those of scripts did.
