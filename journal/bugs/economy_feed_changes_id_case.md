# The feed showed an upper-case UUIDv7 in lower case

Script: `economy_feed_changes_id_case`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on economy.
- **How it showed.** A reader that joined by ID missed the purchase, or saw one transfer under two IDs.
- **Cause.** The feed made the text from the 16 bytes in the receipt's key, except for a delivery.
- **Fix.** An entry whose UUIDv7 has capitals also has its text, in an Op that changes nothing. Entries from before still show in lower case.
- **Test.** `TestTheFeedShowsAnIDAsItWasSent` in `internal/command`.
- **Cost.** One more Op in such an entry. Earlier releases ignore it.
