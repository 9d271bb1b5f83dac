# A client's spent items came back

Scripts: `movein_spent_items_come_back`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on moving in and out.
- **How it showed.** A listed bag was emptied by a client, and the import filled it again.
- **Cause.** A listed key's absence passed for the operator's consent.
- **Fix.** Only `--replace` is consent.
- **Test.** `TestAListedKeyThatAClientEmptiesStaysEmpty` in `internal/tools/importer`.
- **Cost.** Deleting a listed key in Picket no longer has it brought.
