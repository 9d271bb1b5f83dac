# One cut link between two heads strands transfers for good, while both chains take writes

Scripts: `ledger_one_cut_link_strands_transfers`. **Partly fixed.**

- **Found by** a new tester of `07516e4a`, in the part on the core.
- **How it showed.** After 75 s and 284 good writes to both chains, `OUTCOME` was `PENDING`, the wallets were 700 and nil, and
  `picket status` exited 0.
- **Cause.** The courier tried the other chain's members in turn, but each only named the head, and it dialled the same dead link again. M2 and M6 hear only of links between mates, so no head was moved.
- **Fix.** The member that names an unreachable head relays the courier's connection to it, byte for byte. A delivery is sent only after the head's own greeting, so a relay that fails puts nothing in doubt.
  A node of `07516e4a` refuses to relay, with a line in its log, and the next member is tried.
  Not mended: a chain of one member has nobody to relay. Clients' forwarded writes, and moves between the two chains, still need the direct link.
- **Test.** `TestATransferGoesRoundACutLinkBetweenItsHeads` in `test`.
- **Cost.** None while links work. A relayed delivery takes two more hops each way, and the first waits for a dial's time-out.
- **Left.** [Any node now relays](pulse_relay_still_strands_transfers.md), so a transfer is stranded only if no third node reaches both heads. `test/known/ledger_one_cut_link_strands_transfers.py` shows that
  with two nodes, and its control holds. Only the managers could relay there, and they carry no data.
