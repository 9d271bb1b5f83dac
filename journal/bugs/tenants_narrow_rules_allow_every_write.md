# Narrow rules allowed every write

Scripts: `tenants_narrow_rules_allow_every_write`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on users and tenants.
- **How it showed.** A user with `+txn +spend`, or `+txn +tagerase`, set a wallet to a million.
- **Cause.** A user whose only writes are TXN and TRANSFER gets all ordinary steps. The spends, the gives, the dangerous writes and rules such as `+txn|incrby` did not count as other writes.
- **Fix.** Any write that a rule grants counts. The documented case of no other write stays.
- **Test.** `TestNamingOneWriteGrantsNoOther` in `internal/command/acl`.
- **Cost.** A user who relied on the extra steps must be granted them.
