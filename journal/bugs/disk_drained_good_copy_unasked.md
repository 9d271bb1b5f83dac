# Nobody asked a drained node for the last good copy

Script: `disk_drained_good_copy_unasked`. **Fixed.**

- **Found by** independent testing of `4ee9624`.
- **How it showed.** A small value was in a bad block on four members. The fifth had been drained while it was down. When it came back the key stayed unreadable, and the chain short.
- **Cause.** A member asked only the members, the learners, and nodes that would drop their copies. A drained node is no learner, and asks to drop only once the chain is whole, which the damage prevented.
- **Fix.** A member goes on to ask every other node of the map. It takes no keys from a node that is no member if they are from before a fork, where a position may name two entries.
- **Test.** `TestANodeThatIsNoHolderIsAskedLast` in `internal/store`, and `TestAChainAsksEveryNodeButTakesNoKeysFromBeforeAFork` in `internal/node`.
- **Cost.** More questions while something has no good copy, and a wait for each node that does not answer.
