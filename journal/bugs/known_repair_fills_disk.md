# A repair filled one spare while another was empty

Scripts: `known_repair_fills_disk`. **Partly fixed.**

- **Found by** the project's own documents, and then shown by independent testing.
- **How it showed.** A chain of 92 MiB was copied to a spare of 128 MiB, and then answered NOSPACE for good.
- **Cause.** Placement counted replicas, and knew nothing of bytes.
- **Fix.** Nodes report their room beyond the reserve, and the size of their average replica. A node that the copy would take into its reserve is the last choice for a repair or a drain, and no choice for evening out. Replicas are still not moved off a node that fills up later, and a chain far above its members' average is misjudged.
- **Test.** `test/known/known_repair_fills_disk.py` shows what is left. Two stories in `internal/plan/testdata/repair`.
- **Cost.** None.
