# A restore's second run hid the sale that its first had broken

Scripts: `cargo_second_run_hides_broken_sale`. **Fixed.**

- **Found by** a new tester of the operator's tools.
- **How it showed.** The first run listed a sale, and said to discard its list if another chain's disks came back. They did. The second run listed nothing, though buyer and seller both had the sword.
- **Cause.** `7811b273`. The first run gave the away half up and settled it. The second found the parcel gone, and took that for a delivery.
- **Fix.** If the parcel is gone, the head looks in its inbox, which records whether the half was done. If it was not, the sale is listed.
- **Rejected.** To settle nothing while the chain waits. Another chain's restore may open this one, and the half could then be refused after its payees were paid.
- **Test.** `TestASecondRunListsTheHalfThatTheFirstGaveUp` in `internal/tools/backup`.
- **Cost.** The second run prints its list twice, and only the later one has the sale. `--check` takes no step, so it does not show it.
