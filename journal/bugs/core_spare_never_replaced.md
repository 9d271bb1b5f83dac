# A spare whose disk hung was never replaced

Scripts: `core_spare_never_replaced`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on core.
- **How it showed.** The spare that was chosen had a frozen disk. The chain stayed short, and status said that this mends by itself.
- **Cause.** A learner that said it was copying never counted as stuck. Its progress would not do as evidence, since a copy may wait its turn at the source for long.
- **Fix.** While a node receives a copy it syncs a small file once a second, and reports how long that has waited. A learner whose disk hangs is dropped, and is given nothing until the disk answers. A spare that keeps failing for lack of room is still not replaced, though it is now the last choice.
- **Test.** A story in `internal/protocol/plan/testdata/repair`. The probe itself is tried only by the script.
- **Cost.** One sync a second during copies, of a file named `probe` in the node's folder.
