# `import --replace` from another Picket carried on from older values

No script. **Fixed.**

- **Found by** reading the code.
- **How it showed.** An interrupted import was run again after the source had been written to. It exited with 0, and its first keys were stale.
- **Cause.** It learned of writes from two lines of `INFO`, which Picket lacks.
- **Fix.** A source that does not say counts as written to.
- **Test.** `TestReplaceFromAnotherPicketDoesNotCarryOnFromOlderValues` in `internal/tools/importer`.
- **Cost.** Such an import always starts over.
