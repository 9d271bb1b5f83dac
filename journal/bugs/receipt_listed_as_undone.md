# Restoring a receipt's tag listed transfers that had changed nothing there

**Mended before release.**

- **Found by** reading, and then shown by the test.
- **How it showed.** `restore --tag` listed each later transfer from the tag as undone at home, even one with no step there. To compensate for it would take back what a player had paid for.
- **Fix.** The parcel says whether its home gives or gets anything. If it does neither, it is not listed.
- **Test.** `TestALaterTransferIsListedOnlyIfItChangedItsHome`.
- **Left,** by reading. `restore --chain` has lost the parcel with the home, so it still lists such a transfer, by its ID and the keys of its away half.
