# A starting node answered as if it were empty

Scripts: `identity_starting_node_partial`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on identity.
- **How it showed.** Just after its first map, `SCAN`, `KEYS` and `DBSIZE` found nothing, with no error.
- **Cause.** It began to serve with empty views, and filled them in afterwards.
- **Fix.** It takes the views from the map first.
- **Test.** `TestANodeJoinsWithTheViewsOfItsFirstMap` in `internal/node`.
- **Cost.** None.
