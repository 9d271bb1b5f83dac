# A test's count of questions went by the clock

**Fixed, in the test.** `TestAPeerNamesManyOfItsHolesInOneAnswer` allows 20 questions for 2,000 holes, and once counted 31. The host was taking 1.3 of its three cores.

**Why.** A peer ends an answer after half a second, so that the asker does not give up. The count therefore measured the machine.

**The mend.** That test and `TestALargeTableCostsOnlyItsOwnKeys` stop the clock that ends an answer. Their limits are as they were. They no longer fail if an answer is only slow. `TestAnAnswerThatIsOutOfTimeEndsEarly` now tests the cut itself.
