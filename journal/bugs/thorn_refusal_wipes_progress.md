# A refused run threw an import's progress away

Script: `thorn_refusal_wipes_progress`. **Fixed.** The account is in [thorn_full_source_policy_is_forgotten](thorn_full_source_policy_is_forgotten.md).
