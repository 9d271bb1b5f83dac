# A jump of exactly an hour asked for the operator, and then did not

**Fixed.** It was never released.

- **Found by** seed 45353 of the simulator: a rental was still there ten seconds after the faults had ended.
- **Cause.** Three clocks began an hour behind, and were set right. One node measured that jump as an hour and 27 µs, so it asked for the operator, and told its peers to doubt for a minute.
  At its next review the jump was 7 ms under an hour. Nobody asked any more, but all kept doubting. A wrong time zone makes this very jump.
- **Fix.** A jump needs the operator only from an hour and ten seconds. `TestAJumpOfExactlyAnHourNeverAsksForTheOperator` fails without that.
  A jump within milliseconds of the new threshold can still flicker. That only delays expiry, by a minute.
