# A tenant's feed shows a script's error about another tenant

**Mended before release.** An operator sent a transfer from `{t1:p}` whose script read a key of `{t2:p}`, and failed with its value. `OUTCOME` hid that from tenant 1, but its feed had `REFUSED SECRET (TXN step 2)`.
The feed shows an entry's requests to whoever may read all its changes. A refused TXN has none, but a refund does, and they are at home while the error comes from away.

**The mend.** A reader who may not read all that the sender could gets `REFUSED for a reason that this user may not read (TXN step 2)`.
A receipt does not say whether its error is a script's, so that goes for a step's `ERR` and `WRONGTYPE` too. `HELD`, and the refusals of gives and of `REQUIRE`, show as before.
`TestARefundShowsATenantsFeedNoScriptsError` fails without it.
