# A tenant's TAGEXPORT was refused because of another tenant's names

**Fixed.**

- **Found by** a tester of tenants, with no script.
- **How it showed.** A tenant with one key got "names take more than 4 MiB", since another had 4.5 MB of names in the same tag.
- **Cause.** `tagExport` counted every name of the tag, though it keeps only those that the user may read.
- **Fix.** Only those count toward the limit and the memory. All still count toward leaving the event loop.
- **Cost.** The walk no longer ends after 4 MiB of others' names, so it takes as long as the tag has keys.
- **Test.** `TestAnotherTenantsNamesDoNotCountAgainstAnExport` in `internal/command`.
