# A caller gets `INDOUBT` for a transfer that a script has refused

**Mended before release.** If the home's head moves while a caller waits, the old head asks the new one until it gets an outcome. It knew those by their first word, and a script may choose its own, such as `BANNED`.
So it asked until its patience ran out, and answered `INDOUBT`. A repeat got the outcome, so nothing was lost. It was found by reading.

**The mend** takes any error that names its step. `TestACallerGetsItsOutcomeFromTheNewHead` has the case, and fails without it.
