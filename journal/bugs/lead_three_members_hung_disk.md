# A chain of three never removed a member whose disk hung

Scripts: `lead_three_members_hung_disk`, and against the first fix `core_shared_stall_leaves_one`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on lead.
- **How it showed.** With two members dead and a third's disk frozen, the chain took no write for as long as that lasted, beside idle spares.
- **Cause.** A hung disk counted as a slow one, and a slow member is not taken out of a chain that would be left with fewer than three.
- **Fix.** A node reports how long a write has been waiting for its disk. After five leases, and five seconds at least, it leaves every chain whose other members' disks answer, and joins none (M6). At first a disk that had just returned counted as answering, so a stall of shared storage cut chains down to the first disk that came back. It must now have gone five seconds without a stall.
- **Test.** The last three stories of `internal/protocol/plan/testdata/slow`.
- **Cost.** One sync of over five seconds can now leave a chain with one or two members.
