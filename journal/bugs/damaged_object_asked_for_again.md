# A check waited ten minutes for a damaged object in S3

Scripts: none. **Fixed.**

- **Found by** `TestKillsAndDamage`, once `461daebd` asked again for a broken answer for ten minutes.
- **How it showed.** The check of an emptied cut hung, and warned that the storage's answers keep breaking.
- **Cause.** S3's client reports a wrong checksum after the last byte, and that passed for a broken answer.
- **Fix.** A download that has all its bytes has ended, and the file's own checksum judges it.
- **Test.** `TestKillsAndDamage` in `internal/tools/backup`.
- **Cost.** None.
