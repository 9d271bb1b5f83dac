# In an outage, a due field named `1` had `HTTL` of another field refused

Scripts: `tide_due_field_refuses_another`. **Fixed.**

- **Found by** a new tester of [the refusal of overdue reads](audit_no_expiry_in_outage.md), which caused it.
- **How it showed.** `HTTL h FIELDS 1 7` got `UNAVAILABLE`, though field `7` had an hour left.
- **Cause.** `call.sights` took every word after the key for a field's name. That only makes a write delete what is due anyway, but it now refuses reads too.
- **Fix.** A read's `FIELDS` and count are left out.
- **Test.** `TestAReadIsRefusedOnlyIfItWouldShowWhatMayBeOverdue` in `internal/command`.
- **Cost.** None.
