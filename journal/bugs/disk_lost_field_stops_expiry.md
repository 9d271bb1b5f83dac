# One unreadable field stopped all expiry in its chain

Script: `disk_lost_field_stops_expiry`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on disk.
- **How it showed.** A large field with a deadline was bad on every replica. Other keys were served long past their deadlines, and the field could be neither replaced nor deleted.
- **Cause.** HSET, HDEL and expiry read a value only to see that it exists. After damage the duty started again from the same alarm.
- **Fix.** They no longer read it. And when the duty's dry run meets damage, it goes on key by key, passes over the one that it cannot read, and comes back to it each second.
- **Test.** `TestAFieldIsReplacedAndRemovedUnread` in `internal/command`, and `TestExpiryPassesOverAKeyThatItCannotRead` in `internal/protocol/duty`.
- **Cost.** None.
