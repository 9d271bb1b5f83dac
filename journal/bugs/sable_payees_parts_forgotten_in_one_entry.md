# A returning target forgot all payees' parts in one entry

Script: `sable_payees_parts_forgotten_in_one_entry`. **Fixed.**

- **Found by** the tester of [forgetting in pieces](rivet_forgetting_too_large.md), which had missed it, in three runs of three.
- **How it showed.** With 7,000 sales of which only payees' parts were pending, the target never settled, and its own writes timed out.
- **Cause.** A piece ended only before a sale's first part, and there was none.
- **Fix,** the tester's. It may end before any part that waits for no other.
- **Test.** `TestPayeesPartsAreForgottenInPiecesToo`, seen to fail without the fix. The script holds, with and without `--control`.
- **Cost.** With 56,000 sales of eight payees, the tester's build took about 130 s to settle.
