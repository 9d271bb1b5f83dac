# Thirty minutes at the peak

## The question, written before the run

No run of thirty minutes has kept the limits. Since [the last](speed-history.md#thirty-minutes), a node writes a third fewer bytes, its log no longer waits for the tables,
and request IDs have left the compactions. Does the peak with real saves now keep both limits in every minute, with the default settings, on one machine and one disk?

    LEAVE_GB=12 PLAYERS=50000 bench/measure every-minute
