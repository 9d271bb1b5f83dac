# An erasure that waited held up the Go client's purchases

Script: `client_erase_holds_up_writes`. **Fixed.**

- **Found by** independent testing of the fix, before it landed.
- **How it showed.** While one `EraseTag` waited for a transfer to a chain that was down, other players' commits at that head took 234 ms in place of 1.
- **Cause.** An erasure [now waits half a second](redis_erase_reorders_pipeline.md), and shared the connection for writes.
- **Fix.** It goes on the connection for long writes. A stock client that shares one connection still waits behind it, as it does behind a transfer.
- **Test.** `TestAnErasureThatIsHeldUpHoldsUpNoPurchase` in `client`.
- **Cost.** None.
