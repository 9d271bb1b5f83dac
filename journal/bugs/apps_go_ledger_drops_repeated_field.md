# The Go client dropped part of a line that repeats a field

Scripts: `apps_go_ledger_drops_repeated_field`. **Fixed.**

- **Found by** a new tester of `07516e4a`, in the part on clients and connectors.
- **How it showed.** A line with two `item` fields was read back with only the last.
- **Cause.** `Line.Fields` is a map.
- **Fix.** `Line.Pairs` has all of it, in order.
- **Test.** `TestNoOrderMakesOrLosesGoods` in `examples/shop`.
- **Cost.** None.
