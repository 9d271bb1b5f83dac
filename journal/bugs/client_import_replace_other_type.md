# `import --replace` deleted a key of another type before its replacement was whole

Script: `client_import_replace_other_type`. **Fixed.**

- **Found by** reading the code.
- **How it showed.** A run was killed amid a hash of 7,000 fields. Picket's string of that name was gone, and the hash had 968.
- **Cause.** No key has two types, so the first part deleted the old key.
- **Fix.** Such a key is replaced in one TXN. If it is too large for that, Picket's stays, and the key is listed with exit code 3. To build it under another name would not do: `RENAME` has a limit too, and a killed run would leave that key behind.
- **Test.** `TestAKeyOfAnotherTypeIsReplacedAtOneInstantOrNotAtAll` in `internal/tools/importer`.
- **Cost.** Above about 7,000 members or 2 MiB, the operator has to delete Picket's key first.
