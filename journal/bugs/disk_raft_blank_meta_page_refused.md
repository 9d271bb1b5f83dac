# A manager refused a raft.db with one torn meta page

Script: `disk_raft_blank_meta_page_refused`. **Fixed.**

- **Found by** independent testing of [the check of those pages' headers](disk_raft_empty_branch_key_panics.md), which caused it. No release has it.
- **How it showed.** The older of the two meta pages read as zeros. The manager had lost nothing, but would not start.
- **Cause.** Both headers had to be right, though Bolt keeps two such pages for just this, and writes the other anew.
- **Fix.** Only the page in use is checked.
- **Test.** `TestALogOpensThoughOneOfItsFirstTwoPagesIsTorn` in `internal/manager`.
- **Cost.** None.
