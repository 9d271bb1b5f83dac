# A UUIDv7 from a fast clock pays twice after a partial restore

Scripts: `tools_fast_id_pays_twice`. **Open.**

- **Found by** a reader of the documents, and then shown on real processes.
- **How it showed.** A gift had an ID from a clock that was 50 s fast. Its home chain was restored with `--partial` while the payee's was down. A repeat paid the payee again.
- **Cause.** A restore refuses the UUIDv7s from before its own time, and a blind spot lets all later ones pass. Nothing bounds how far ahead an ID may be. So it takes a clock that is ahead by more than the time from the transfer to the restore's end.
- **Options.** Reasoned, and none was built. A margin on the restore's time refuses every sound client for that long, and bounds nothing. To refuse all UUIDv7s in a blind spot stops its transfers until `chain trust-ids`. The sound fix is to refuse an ID that is more than a little ahead, and to add that much to the restore's time. That needs a format level, and breaks released clients with fast clocks.
