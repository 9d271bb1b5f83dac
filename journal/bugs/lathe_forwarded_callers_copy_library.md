# Forwarded callers still each got a copy of their library

**Fixed.** `07516e4a` has it too.

- **Found by** a tester of [the first fix](strain_many_callers_copy_library.md), `f56a865f`.
- **How it showed.** 1,500 clients sent TXNs of 700 bytes, each with 16 FCALLs of a library of 250 KB, to a node that was not the head.
  The head was paused for 0.8 s, or only busy. The node peaked at 1.5 to 4.3 GB, and another client's INCR on that chain took over 20 s.
- **Cause.** A link copied each request into its output, which nothing counts. The first fix relied on the write window to bound
  that, but a window that is stuck for 100 ms lets one write of each client pass.
- **Fix.** A link keeps only a reference to the words of a request that shares its code and has over 32 KiB (`Link.SendLasting`), and
  encodes them in pieces as they leave. The bytes on the wire are the same. Such a call is never used again, so its words stay
  as they are even if it is given up while the link still has them. The script peaks at 261 MB.
- **Not chosen.** A claim on a budget for the copies. The first fix did that for reads, and it caused
  [two](lathe_forwarded_reads_wait_in_series.md) [regressions](lathe_down_chain_takes_relays.md): a silent chain keeps what it has claimed.
- **Cost.** Such a request takes at least two writes to the socket. Each call's library still crosses the link, so a write behind such a
  crowd still waits: 5 s in the script, or 0.8 s while a stuck window paced heavy writes.
- **Tests.** `TestAStalledLinkHoldsNoCopiesOfCode` in `internal/server`, whose 100 callers held 25 MiB without the fix, and
  `TestLastingWordsLeaveAsCopiedOnesDo` in `internal/server/forward`.
- **Later.** The window's pace [was undone](strain_patches_of_saves_fail_writes.md), so the figure without it is the one that holds.
