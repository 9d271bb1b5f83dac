# `DBSIZE` counts a key whose deadline has passed

**Mended.** `TestNoReadScanOrCountShowsAnOverdueKey` failed once in CI.

**The cause** (by reading) is that of [the torn export](export_shows_two_instants.md): a reading fixes each key when it first meets it. `DBSIZE` read the count, the key's deletion was applied,
and the look for overdue keys then found none.

**The mend.** It looks first and counts last. That alone would leave a gap, since an entry's keys change one by one, so the count also waits for an entry that is being applied.
Scans and the counts of slots take their keys from one state of the tables, and are not affected.

**The test** is `TestACountLacksAKeyWhoseExpiryOvertakesIt`. Nobody else has read or tried this mend.
