# In the example shop, one player's name exported and erased another

Script: `client_shop_name_erases_other`. **Fixed.**

- **Found by** independent testing of `283f004`, in its `client` part.
- **How it showed.** The player `archer}x` was given the data of `archer`, and erased it.
- **Cause.** Names went between braces as they were, and a hash tag ends at its first `}`.
- **Fix.** Players, receipts and drops all get their tags from one function, which escapes the name.
- **Test.** `TestShop` in `examples/shop`, "a name with a brace is another player".
- **Cost.** In a copy of the shop that has data, names with `%` or `}` get new keys.
