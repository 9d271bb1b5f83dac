# `restore --to` brought back writes from after its time

Scripts: `vault_to_has_later_writes`. **Fixed.**

- **Found by** a new tester of the fix for [an export's clock](tools_export_trusts_backup_clock.md).
- **How it showed.** With the archive's machine 20 s ahead, a restore to a time on that clock had a write from 2 s later.
- **Cause.** That fix gave a cut the heads' time, while `--to` is promised to go by the archive's clock. One field served two purposes.
- **Fix.** A cut has the command's time again, and beside it `skew`, the way from there to the heads'. Only an export adds that.
- **Test.** `TestACutIsNamedByTheCommandsClock` in `internal/tools/backup` covers the stamp, and the script the whole path.
- **Cost.** An optional field in manifests and cuts.
