# Many callers of a function each hold a copy of its library

Scripts: `strain_many_callers_copy_library`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `strain`.
- **How it showed.** Promise (docs/use/commands.md, Connections; docs/run/deploy.md): 10,000 clients; 680 MiB for all requests and
  replies; a node takes its --cache and at most about 1 GB more. Steps: a library of 200 KB is loaded. Each of 1,000 clients sends
  TXNs of ten FCALLs, one at a time, each of 500 bytes. Expected: the node, with a cache of 64 MiB, stays under 1.1 GB (the script
  allows 1.5). What comes: each request grows to 2 MB once it has been read, and no budget covers that. 10,000 clients with a
  larger library would take 40 GB. --control sends the same 2 MB from each client, as EVALs with their source. Those wait their
  turn.
- **Cause.** `conn.bind` made a request of 500 bytes into one of 2 MB after the reader had decided that it needed no claim, and the
  pipeline copied all its words. `EVALSHA` did the same, a MULTI copied each source once more, and so did a link for each read.
- **Fix.** Sources never change, so requests share them (`ParseLasting`). At first a link still copied them, which was
  [not enough](lathe_forwarded_callers_copy_library.md). The script peaks at 193 MB.
- **Test.** `TestCallersThatWaitShareTheirCode`, in `internal/server`. Its 200 callers held 197 to 396 MiB, and now hold 4 to 32.
- **Cost.** None is known.
