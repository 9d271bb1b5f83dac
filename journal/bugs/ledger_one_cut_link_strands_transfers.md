# One cut link between two heads strands transfers for good, while both chains take writes

Scripts: `ledger_one_cut_link_strands_transfers`. **Open.**

- **Found by** a new tester of `07516e4a`, in the part on the core.
- **How it showed.** After 75 s and 284 good writes to both chains, `OUTCOME` was `PENDING`, the wallets were 700 and nil, and
  `picket status` exited 0.
- **Cause.** By reading: `Router.Write` in internal/server/forward/router.go tries the other members, but each only answers `MOVED
  head`, and `Ask` dials the same dead link again. No member relays a delivery (W5's question is relayed). M2 and M6 hear only of
  links between mates, so no head is moved either. By reading, the same holds for a client's write that is forwarded from that
  node (B12), and for a move between those chains (`untilReleased` dials the source's head only).
- **Fix.** None has been tried yet.
- **Test.** `test/known/ledger_one_cut_link_strands_transfers.py`, which is expected to fail.
