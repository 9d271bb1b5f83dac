# A limit of one for each player sold six

Fixed. Claims that were pending together all passed a `REQUIRE` at their home, since their goods had yet to come.
[The design](../limits-at-home.md) has the options. `TestALimitAtHomeCountsWhatPendingTransfersMayBring` fails without the fix.
