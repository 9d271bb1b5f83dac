# Status named the wrong source of a copy

Scripts: none. **Fixed.**

- **Found by** reading `drill catch-up` for what could fail on a starved machine, and then shown on real processes, with a link cut.
- **How it showed.** Status said that a node was copying from n2, while it copied from n3. The drill kills the source that status names, and fails if the copy goes on.
- **Cause.** A learner turns to another member if its source is silent for half a lease. Status showed the manager's choice.
- **Fix.** The learner reports whose snapshot it takes.
- **Test.** `TestALearnerReportsWhoseSnapshotItTakes` in `internal/protocol/chain`, and `TestACopyIsShownWithItsTrueSource` in `internal/protocol/plan`.
- **Cost.** A field in the report, which earlier releases pass over.
