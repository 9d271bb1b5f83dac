# Scrubs stopped once every manager had been replaced

Scripts: `ops_replaced_managers_scrub`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on ops.
- **How it showed.** The nodes logged that no manager answers.
- **Cause.** A scrub asked only the addresses in the node's flags.
- **Fix.** It asks those that the node has learned too, and only for its own cluster. A running `picket archive` follows the managers that the status names.
- **Test.** `TestAScrubAsksTheManagersThatReplacedOthers` in `internal/node`, and `TestAnArchiveOutlastsTheManagerThatItWasGiven` in `internal/tools/backup`.
- **Cost.** None.
