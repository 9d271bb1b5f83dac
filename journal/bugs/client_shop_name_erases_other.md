# In the example shop, one player's name exported and erased another

Script: `client_shop_name_erases_other`. **Fixed.**

- **Found by** independent testing of `283f004`, in its `client` part.
- **How it showed.** The player `archer}x` was given the data of `archer`, and erased it.
- **Cause.** Names went between braces as they were, and a hash tag ends at its first `}`.
- **Fix.** Players, receipts and drops all get their tags from one function, which spells a name with a `}` in hex. A first version also escaped `%`, and so moved sound players' keys; independent reading found that (`client_shop_percent_moves_wallet`).
- **Test.** `TestShop` in `examples/shop`, "a name with a brace is another player".
- **Cost.** In a copy of the shop that has data, names with a `}` get new keys.
