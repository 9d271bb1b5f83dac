# A node said that only the operator could end a doubt that a minority had raised

No script. **Fixed.**

- **Found by** the simulator, in the first run of CI after [the vote changed](../clock-votes.md).
- **How it showed.** Seed 78669: two machines of five were two days ahead, and two right ones were off. The fifth doubted the
  time, as it should. It also said that it waited for the operator, though the next machine to return would end the doubt.
- **Cause.** That went by the jump's size alone. Before machines had one vote each, every jump was a majority's.
- **Fix.** A jump records whether most voters have shown it. The seed's rentals must then expire with no operator.
- **Test.** `TestOnlyAMajoritysJumpAsksForTheOperator` in `internal/protocol/timeofday`, and that seed.
- **Cost.** None.
- **Left.** `picket status` gets only the jump's size, so it still speaks of "most clocks", and offers `picket clock accept` if
  they are right.
