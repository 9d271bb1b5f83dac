# A transfer was DONE, and its ID unused

Scripts: `trades_done_but_id_unspent`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on the economy.
- **How it showed.** Two players share a slot. A transfer between them was repeated with the other as its home, and got `DONE`. `OUTCOME` there was nil, and other steps ran under the ID.
- **Cause.** The repeat was answered from the receipt of the first home, and stored nothing for its own.
- **Fix.** It leaves a pointer to that receipt for its home, from format 9 on. At format 8 no other steps can run under that ID in the slot.
- **Test.** `TestATransferThatIsRepeatedFromItsOtherSideSpendsItsIDThere` in `internal/command`.
- **Cost.** The first such repeat writes one row, so a full disk answers it with `NOSPACE`.
