# Transfers that waited for a chain to trust its clock held up all others

**Fixed.**

- **Found by** independent testing of [the fix for rentals that had run out](clocks_slow_head_passes_due_rental.md), which made it far more likely.
- **How it showed.** All clocks stepped back. 64 transfers asked for a pass with a year left, and stayed PENDING. So did every later one between those chains, though both took writes.
- **Cause.** Any deadline was taken for perhaps passed. Such a delivery is tried until the doubt ends, and keeps its place in the window of 64.
- **Fix.** After a jump back, the time is no later than the one from before. A write is now refused only for a deadline that this has reached, or will within ten seconds.
- **What was left.** A transfer still waited if it set a lifetime or saw such a deadline, or any deadline where no earlier time is known, as on a sole survivor that has restarted. 64 of those hold up the rest. Their goods are safe.
  To refuse or to run them could be a wrong answer. Letting them leave the window was not tried: it is what bounds the deliveries under way.
- **Second fix.** Such a delivery now waits as one does for held goods: 15 s, or half a second if others are queued behind it. The away chain then refuses it, with that reason, and it is refunded (T3).
- **Test.** The story "a deadline that neither of the two times has reached" in `internal/protocol/chain/testdata/expiry`, and `internal/command/testdata/scenarios/doubt`.
- **Cost.** A transfer that would have gone through after the doubt has to be sent again, with a new ID.
