# Squares used up a script's steps

Scripts: `elder_squares_use_up_steps`. **Fixed.**

- **Found by** a new tester of the fix for [the earlier bug](scripts_powers_differ.md), which had caused it. No release had it.
- **How it showed.** A loop of `dx^2 + dy^2` that had worked was refused.
- **Cause.** Every power had become a call of about 13 steps.
- **Fix.** `^2` and `^0.5` stay with the interpreter, which is exact for them. Whole exponents up to 64 are multiplied out, since
  the same tester saw `7^19` round the other way than in Valkey.
- **Test.** `TestASquareCostsWhatAProductDoes` in `internal/command/script`.
- **Cost.** None.
