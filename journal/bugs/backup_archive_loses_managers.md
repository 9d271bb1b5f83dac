# An archive lost sight of managers that were all replaced between two cuts

No script. **Fixed.**

- **Found by** reading the code.
- **How it showed.** It went on with the members that it last knew, and stored no cut once a head had moved.
- **Cause.** It learned their addresses only from a manager that it could still reach.
- **Fix.** If none answers, it asks a node where they are.
- **Test.** `TestAnArchiveLearnsOfTheManagersFromANode` in `internal/tools/backup`.
- **Cost.** A new request, `managers`.
