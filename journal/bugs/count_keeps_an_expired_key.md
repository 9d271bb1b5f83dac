# `DBSIZE` counts a key whose deadline has passed

**Mended.** `TestNoReadScanOrCountShowsAnOverdueKey` failed once in CI. A tester then showed two causes on real processes, each with a planted sleep.

1. As in [the torn export](export_shows_two_instants.md), a reading fixes each key when it first meets it. `DBSIZE` read the count, the key's deletion was applied, and the look for overdue keys found none.
2. A scan or count worked out its start from the time of day, less the time since it began, and read the two in that order. A stall between them backdated it. `KEYS` failed so too.

**The first mend was wrong.** It looked first and counted last, so a late `SET` that was already overdue could come in between: 2 of 12 staged tries.

**The mend.** The count and the schedule of alarms are of one instant. A key that has since lost a due alarm makes the request look again. The count of a slot lists first, which fixes its instant. The elapsed time is read first.

**The test** is `TestACountHasNoOverdueKeyThoughAWriteOvertakesIt`. The order of the two clocks, and that of a slot's count, have none. The tester proposed this mend, and nobody else has tried it.
