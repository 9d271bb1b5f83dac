# `restore --chain 010` meant chain 8

It had no script. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on the design.
- **How it showed.** As the title says.
- **Cause.** Only flags of the type `int` were read as decimal.
- **Fix.** All whole numbers are.
- **Test.** `TestEveryWholeNumberIsDecimal` in `cmd/picket`.
- **Cost.** `0x10` is refused.
