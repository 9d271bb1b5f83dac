# Forfeited transfers set out while the entry that forgets them was being applied, and paid twice

Scripts: `rivet_forfeited_gifts_still_paid`. **Fixed.**

- **Found by** a new tester of [the fix for a returning target](anvil_returning_target_pays_twice.md).
- **How it showed.** With a large outbox, 100 repeated gifts of one coin gave the payee 164, in three runs of five.
- **Cause.** An entry's keys change one by one, and the tenure before the outbox. The courier read the tenure without naming it, so it could see the move's end and a transfer that the same entry removes.
- **Fix.** It names that key, so the read waits for the rest of the entry.
- **Test.** The tester's script, which is a race, showed it in none of 13 runs, against one of five on the parent commit. The project has no test of its own for this.
- **Cost.** None while the chain serves the slot.
