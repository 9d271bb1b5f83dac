# A player with only clean keys could not be listed or exported for a whole outage

Script: `redis_clean_tag_refused`. **Fixed.**

- **Found by** independent testing of `96b4ed3`.
- **How it showed.** The tail fell silent with another player's write in flight, and the managers had no majority. `GET` served the player's keys, and `TAGSCAN` and `TAGEXPORT` got TRYAGAIN.
- **Cause.** Those cannot name their keys, so they waited for every entry in doubt.
- **Fix.** A tag's keys share their first five bytes. While a mate is silent, such a read waits only for entries with a key that starts so, as [one that names its keys](known_clean_keys_refused.md) does for those.
- **Test.** `TestOnlyTheTagOfAWriteInDoubtIsRefused` in `internal/protocol/chain`.
- **Cost.** Memory for those starts, while a mate is silent. One in 65,536 of a slot's other tags and keys still passes for the same.
