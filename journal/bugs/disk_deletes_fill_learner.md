# A nearly full node that has missed very many deletes fills its disk

Script: `disk_deletes_fill_learner`. **Open.**

- **Found by** independent testing of the fixes, at `c215f64`.
- **How it showed.** With 46 of 200 MiB free, it fetched 150,000 DELs and stopped, in 6 runs of 8. Half the time it could not start again. No data was lost. `283f004` held at these sizes.
- **Cause.** By reading: a learner leaves an eighth of the reserve, or 16 MiB, which is less than the flush and the compaction that follow need, now that tables have `.keys` files.
- **Fix.** None has been tried yet. Before `7f87f7e` it failed in 1 run of 8, but such a node could stay out of its chains for good.
- **Test.** The script, in `test/known`, which is expected to fail.
- **Cost.** None.
