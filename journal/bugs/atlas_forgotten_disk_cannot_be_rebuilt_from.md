# A disk with over 64 forgotten chains cannot be rebuilt from

Scripts: `atlas_forgotten_disk_cannot_be_rebuilt_from`. **Open.**

- **Found by** a new tester of [eras](../chain-eras.md).
- **How it shows.** A rebuild misses over 64 chains, and a split takes one of their IDs. Their disk returns, and raises the alarm. If the newer disks are then lost or given up,
  the next rebuild refuses, and says to stop the only node that is left. Its folder keeps the keys, but for the namesake's, which are in `aside/`.
- **Cause.** The returning node has stored the newer map, with the era. `checkEras` refuses any missed move that names that ID, even if no disk has the newer chain.
- **Without eras** the same rebuild served 66 of 67 chains. The namesake had been dropped, and no file had its keys.
- **Why it is not mended.** To pass over a chain that has no holder is one line. But the namesake's slots would then go to the newer chain's ID, and its disks may yet return with other slots.
  Those slots need a lost chain with an ID of its own.
- **To avoid it,** copy a folder that a rebuild has missed before you start its node, and rebuild from that copy.
