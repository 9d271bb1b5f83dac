# Another cluster's data was adopted

Scripts: `identity_unlabelled_data_adopted`, `identity_unlabelled_data_replaces_chain`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on identity.
- **How it showed.** A node started on a `data/` with no `identity.json` beside it. It served the other cluster's values, or a rebuild spread them to all five replicas.
- **Cause.** A missing identity was made anew, and nothing in `data/` named a cluster.
- **Fix.** Rule I6. `data/cluster.json` names it, with a checksum. Data that names another cluster is refused, and so is data with neither file.
- **Test.** `TestDataIsNeverTakenForAnotherClusters` in `internal/store`.
- **Cost.** One more small file, which earlier releases ignore. Their data gets its label from the `identity.json` beside it at the first start, so a mix-up before then cannot be seen.
