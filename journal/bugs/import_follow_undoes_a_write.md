# A follower can undo two rare kinds of write

**Fixed.** Both were found by reading.

- **Who can meet it.** A client that writes to a key in Picket while `picket import --follow` runs, and while Redis changes that key too.
- **How it shows.** A change to only a field's deadline is lost if it races the import's write of that field. A deleted key comes back if its
  old deadline passes before the import looks, Redis has renewed it, and the feed is off or no longer holds the deletion.
- **Cause.** `REQUIRE` cannot read a field's deadline. Without the feed, a deletion looks like an expiry.
- **Fix, tests and cost.** See [the field's deadline](movein_k2_field_deadline_undone.md) and [the deleted key](movein_k2_deleted_key_returns.md).
