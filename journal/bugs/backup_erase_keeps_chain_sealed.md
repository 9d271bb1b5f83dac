# A lost chain stayed sealed if an erased player had a transfer pending

Scripts: `backup_erase_keeps_chain_sealed`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on backup.
- **How it showed.** `restore --chain --erase` failed at its end every time.
- **Cause.** An erasure waits for the transfers from its tag, and a sealed chain delivers none.
- **Fix.** With `--erase`, transfers within the chain are delivered and settled first, those to the player too. One from the player that another chain has not had is ended with nothing paid, and listed.
- **Test.** `TestALostChainErasesAPlayerWithTransfersPending` in `internal/tools/backup`.
- **Cost.** A new request, `deliver`, which needs a head of this release.
