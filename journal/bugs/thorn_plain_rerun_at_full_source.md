# A plain import took the heir of a master that was evicting

Script: `thorn_plain_rerun_at_full_source`. **Fixed.** The account is in [thorn_full_source_policy_is_forgotten](thorn_full_source_policy_is_forgotten.md).
