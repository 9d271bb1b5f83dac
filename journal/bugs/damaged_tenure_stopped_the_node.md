# A damaged tenure stopped a node at every start

**Fixed.** `e1856781` has it.

- **Found by** a tester who flipped a bit in a [namesake's](../chain-eras.md) key. It lay in one block with the chain's tenure.
- **How it showed.** The node exited with "a reading was closed with no call of Err, which is a bug", before it could mend anything.
- **Cause.** `found && state.Err() == nil` does not ask for the error if nothing is found, and damage finds nothing.
- **Fix.** Ask first.
- **Test.** `TestANodeStartsOnADamagedTenure` in `test`.
