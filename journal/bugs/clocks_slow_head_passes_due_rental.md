# A rental that had run out passed a REQUIRE at a head whose time was behind

Script: `clocks_slow_head_passes_due_rental`. **Fixed.**

- **Found by** independent testing of `96b4ed3`.
- **How it showed.** A chain restarted on two disks, and its head's clock was a day behind. A REQUIRE passed 11 s after the rental's deadline. So it did when all clocks stepped back.
- **Cause.** The head knew that its time might be far behind, and counted no new deadline from it. But it still judged the old ones by it, as did `TTL` on every member.
- **Fix.** In that state any deadline may have passed. A write that could see one gets TRYAGAIN, and so does a read of the time left.
- **Test.** The stories of `internal/protocol/chain/testdata/expiry` from "while the time may be far behind" on.
- **Cost.** Keys and fields with deadlines take no writes, deletes included, for as long as new lifetimes are refused: on a sole survivor that has restarted, until a second node runs, and after a jump back, for up to an hour, [if the earlier time has reached them](clocks_doubt_holds_plain_transfers.md).
- **Since then.** Each node has [one clock](../time-of-day.md), in place of the replicas' own. Its rules are E1's, and the same stories run on it.
