# A compaction stored a damaged value as empty, with a good checksum

Scripts: `lead_value_block_emptied`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on lead.
- **How it showed.** With one bad bit in the last value of a copied table, the node answered "" for a field of 1,000 bytes, and copies spread that.
- **Cause.** Copied and salvaged tables had Pebble's value blocks. Pebble 2.1.7 forgets a failed read of one if it is for a compaction's last key. Our check of a table left those blocks out.
- **Fix.** No new table has value blocks. For those that exist, a compaction cannot finish once a read of a table has failed while it ran, and an I/O error stops the node in the read itself. The check covers value blocks.
- **Test.** `TestACompactionDoesNotEmptyADamagedValue` and `TestACopyHasNoValueBlocks` in `internal/store/engine`.
- **Cost.** Compactions that are under way when damage is met start again.
