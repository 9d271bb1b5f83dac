# The feed lost an entry's user once its block was on disk

**Mended,** before any release had it.

- **How it showed.** In the independent record, with no fault, 7,680 of 16,151 entries named their user at first, and later none. A tenant then no longer got its own refused TXNs from the feed.
- **Cause.** A block that has a large value is rebuilt from its entries' operations, on the way to the disk and back. The signature is no operation, so it was dropped. The tests of tenants had no large value, and no test of the store signed an entry.
- **Mend.** Both directions copy it. The test is `TestTheFeedKeepsSignaturesBesideLargeValues`.
