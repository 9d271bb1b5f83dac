# The error of a transfer's script outlasted the erasure of either tag

**Mended before release.**

- **How it showed.** A script that failed with a player's name left that name in `OUTCOME` and in later backups, after both tags had been erased.
- **Cause.** The outcome is stored under the home's tag, in the away chain's inbox, and in further payees' parcels. The data is the away player's, whose erasure reaches none of them.
- **Options,** reasoned. To store it as evidence would let only the home's erasure remove it, and the home is usually a receipt. To send erasures to other chains needs a list of every home that has named the player.
  To drop the text would leave a program no way to tell its own refusals apart. **Chosen:** never store the data, as the away half's other refusals do not.
- **Fix.** The error keeps up to three of the compiled code's strings, or a command's own refusal up to the first word that may quote an argument. Dots stand for the rest, and the script's SHA and line stay.
  Picket's limits and compiler errors keep their words. To see a whole error, run the script in a TXN.
- **Left.** What the code itself says is kept, so a source that is put together from a player's name still stores that. So is a value that happens to equal one of the code's strings.
- **Test.** `TestAScriptsErrorKeepsNoData` searches the whole state after the erasure.

## Tested by someone else

No released program can break, since `e1856781` refuses a script in a transfer. The errors of the shops and the manual are written out in their code. By reading, no command's refusal quotes a stored value.
The tests passed ten times. **Left,** by reading: `redis.error_reply('-CODE text')` loses its dash, so its words match no string of the code, and are dropped. **Not tried:** real processes, beyond the existing tests.
