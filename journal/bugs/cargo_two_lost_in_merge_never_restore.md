# Both chains of a move are lost, and neither can be restored

Scripts: `cargo_two_lost_in_merge_never_restore`. **Open.**

- **Found by** a new tester of the operator's tools.
- **How it showed.** Both chains of an ordered merge lost their disks, and each had gained slots since the backup. Each `restore --chain` said to restore the other first, even with `--partial`. A split does the same. `07516e4a` has it too.
- **Cause.** `lacksSlots` refuses either end of an ordered move, and only a chain with data can end the move. The backup is unharmed.
- **So far.** No fix was tried, for lack of time.
- **Lead.** The managers must call off a move whose two chains are both given up. It is not safe merely to drop the refusal, since either chain's disks may come back owning the slots.
