# The import needed rights that the release did not

Scripts: `carry_needs_new_rights`. **Fixed.**

- **Found by** a new tester of the fix that made the import [ask for evidence](../following-redis.md#evidence-in-place-of-silence).
- **How it showed.** A user who may only write got `NOPERM` after a minute. A follower that may run no script waited for ever.
- **Cause.** Keys that Picket has were read to compare them, and a field's deadline was guarded by a script.
- **Fix.** A key that the user may not read is listed as not compared, with the release's exit code. The follower asks once whether scripts run. If not, it stops when a field with a deadline must change, and asks for `EVAL` or `--replace`.
- **Test.** `TestAnImportNeedsNoReadsAndAFollowerNoScripts` in `test`, and `TestWithoutScriptsAFieldThatWasMadeToLastIsKept` and `TestWithoutScriptsAFieldWithADeadlineChangesOnlyWithReplace` in `internal/tools/importer`.
- **Tried.** The first fix went on with a warning, and guarded with `HPEXPIREAT 1 NX`. That notices a deadline that was removed between the read and the TXN, but not one that was moved, so it now serves only `--replace`. `GT` and `LT` cannot help, since they only move a deadline, and `REQUIRE` cannot read one.
- **Cost.** A follower that may run no script stops where the release went on, if Redis changes a field that has a deadline. That was shown on real processes with Valkey 9.1, since the tests' Redis has no such fields.
