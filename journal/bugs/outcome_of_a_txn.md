# OUTCOME gave a TXN's refusal as a transfer's

No script. **Fixed.**

- **Found by** reading the code, in independent testing of `283f004`.
- **How it showed.** A TXN on keys with no hash tag was refused. `OUTCOME` of its ID gave that refusal, where it should say that no TRANSFER used the ID.
- **Cause.** A TXN's receipt was told from a transfer's by its tags, or by a result that no transfer has. This one had neither.
- **Fix.** Such a receipt has an empty list of tags, which older releases read too. One that they have written holds nothing to tell it by, and stays as it is.
- **Since.** `OUTCOME` [answers for a TXN too](../request-ids.md), so that refusal is now the right reply.
- **Test.** `TestOutcomeGivesATxnsRefusal` in `internal/command`.
- **Cost.** Three bytes in such a receipt.
