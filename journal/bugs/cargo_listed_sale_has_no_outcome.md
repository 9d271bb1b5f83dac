# `OUTCOME` cannot settle a listed sale with a UUIDv7

Scripts: `cargo_listed_sale_has_no_outcome`. **Open.**

- **Found by** a new tester of the operator's tools.
- **How it showed.** A restore said to settle a pending sale by its `OUTCOME`, which gave `IDEXPIRED` however the sale had ended.
- **Cause.** The restore refuses earlier UUIDv7s, and no outcome is stored or shown for a refused ID.
- **So far.** The line now says that the away half's keys tell in that case. No fix was tried, for lack of time.
- **Lead.** Store and show the outcome of an ID that only a restore's loss refuses. That changes what an entry writes, so it needs a format level.
