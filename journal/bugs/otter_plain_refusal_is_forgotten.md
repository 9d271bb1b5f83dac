# A plain import took a source that it had refused

Script: `otter_plain_refusal_is_forgotten`. **Fixed.** The account is in [otter_full_source_hides_evictions](otter_full_source_hides_evictions.md), whose cause it shares.
