# The repeat of an applied TXN got a final ERR

Script: `economy_repeat_gets_limit_error`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on economy.
- **How it showed.** A TXN of 200 steps on one hash was repeated while 60,000 of its fields were due.
- **Cause.** Each mention of a key cleared 256 fields at the request's expense, before the ID was looked up.
- **Fix.** A repeat clears nothing, since its ID answers it. For other requests the clearing has its own allowance.
- **Test.** `TestExpiryIsNotChargedToARequest` in `internal/command`.
- **Cost.** None.
