# A repair filled one spare while another was empty

Scripts: `known_repair_fills_disk`. **Fixed.**

- **Found by** the project's own documents, and then shown by independent testing.
- **How it showed.** A chain of 92 MiB was copied to a spare of 128 MiB, and then answered NOSPACE for good.
- **Cause.** Placement counted replicas, and knew nothing of bytes.
- **Fix.** Nodes report their room beyond the reserve, and the size of their average replica. A node that the copy would take into its reserve is the last choice for a repair or a drain, and no choice for evening out. A node that fills up all the same, as by a chain far above the average, gives up replicas to nodes with room, unless that would put them closer to their chain-mates. It gets none back for 80 leases.
- **Test.** Three stories in `internal/protocol/plan/testdata/repair`.
- **Cost.** A disk that is nearly full for a moment may set off copies.
