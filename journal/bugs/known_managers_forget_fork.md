# Managers that all return on old disks, beside one cut-off member, fork its chain

Scripts: `known_managers_forget_fork`. **Partly fixed.** The rest is an assumption in docs/promises.md.

- **Found by** the project's own documents, and then shown by independent testing.
- **How it showed.** The member took the chain over from its old view, served an overwritten value and took writes. After the cut had healed and the alarm was up, both sides still served their own reads.
- **Cause.** Nobody within the managers' reach knows of the later view.
- **Fix.** The alarm now stops reads too, so the wrong answers end when the cut heals. For the fork itself we tried holding back takeovers, after all managers have restarted, until most witnesses have been heard. The script then held, and the simulator failed at seed 0: four nodes die, the three managers restart on sound disks, and writes must resume within 10 s. The two cannot be told apart. In both, three managers start and agree with each other, and one member reports that it lost its four mates and the managers at the same moment. So the guard would trade promise 4 in a plain power cut for a fault that takes three rolled-back disks and a partition, and we took it out.
- **Test.** `test/known/known_managers_forget_fork.py` shows what is left. `TestNeitherOfTwoHistoriesTakesWrites` in `test`, for the reads after the alarm.
- **Cost.** See `known_halted_chain_reads`.
