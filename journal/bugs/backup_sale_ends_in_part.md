# After its home chain was restored, a transfer with further payees could end in part

No script. **Fixed.**

- **Found by** a test of restores beside further payees ([blind spots](../blind-spots.md)).
- **How it showed.** A sale could be `REFUSED` with its royalty paid, or say `DONE` with a payee unpaid and unlisted.
- **Cause.** A restore treated each part as a transfer of its own (T9). This account first said that an away half cannot be made to end as it did before. It need not be: the home can be, and the half listed.
- **Fix.** See [the first case](recover_sale_refused_royalty_paid.md) and [the second](recover_sale_done_payee_unpaid.md).
- **Test.** Theirs.
- **Cost.** Theirs.
