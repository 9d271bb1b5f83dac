# A follower said "safe to switch" while Picket still had a field that a client had taken

Scripts: `sluice_spent_field_is_safe_to_switch`. **Fixed,** by undoing its cause. So is `sluice_spared_hash_stays_claimed`.

- **Found by** a new tester of [a fix for fields that keep running out](weir_busy_hash_is_put_off.md), which caused both.
- **How they showed.** With `--other-writers`, a voucher that was taken 0.9 s before its deadline was given out again by Picket. And a hash that had gone on both sides stayed claimed, so `--replace` deleted a client's new key of that name.
- **Cause.** A field that was due soon was left to run out, and a client's deletion looked the same.
- **Fix.** That change is undone. It had also missed the deletion of such a hash (`sluice_busy_hash_is_never_deleted`), which is open with the other bug.
- **Test.** None of its own.
