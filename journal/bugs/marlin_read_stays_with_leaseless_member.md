# A node passes on the refusals of a member that is cut off

Script: `marlin_read_stays_with_leaseless_member`. **Open.** It loses nothing. `07516e4a` has it too.

- **Found by** the tester of [forwarded reads](lead_newcomer_refuses_forwarded_reads.md), in three runs of three.
- **How it showed.** With no manager majority, one member was cut off from all but one outsider. Two of ten connections to that outsider had every read refused, while four members served the key. That breaks promise 4. The Go client's reads succeeded.
- **Cause,** by reading. A connection keeps to one member that answers, and a refusal for want of a lease does not count as turning a read away.
- **Not tried,** for lack of time to test a fix. Try the next member once after such a refusal. It must not make the refusal of a dirty key five times slower.
- **Test.** `test/known/marlin_read_stays_with_leaseless_member.py`, which is expected to fail.
