# A table that was cut short under a running node stopped it

Scripts: `lead_short_table_stops_node`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on lead.
- **How it showed.** The first read past the new end stopped the node with "EOF".
- **Cause.** Only Pebble's corruption errors counted as damage.
- **Fix.** A short read of a table is one.
- **Test.** `TestATableThatIsCutShortWhileOpenIsMended` in `internal/store`.
- **Cost.** None.
