# Half of a collection passed for imported

Scripts: `movein_item52_half_collection_passes`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on moving in and out.
- **How it showed.** A board had 1% of its players, with exit code 0.
- **Cause.** A key that Picket had already was never compared.
- **Fix.** It is read, and gives exit code 3 if it differs. That needs no `--dir`.
- **Test.** `TestAKeyThatPicketHasIsCompared` in `internal/tools/importer`.
- **Cost.** A read for each such key. A second run after clients have written exits with 3, where it gave 0.
