# A command or a new node took a lone stranger whose address was spelled otherwise

Scripts: none. **Fixed.**

- **Found by** reading the code.
- **How it showed.** Two of `--managers` were down, and another cluster's manager had inherited the third address, under another name in its own `--peers`. A command obeyed it, and a new node joined it.
  After the first fix, one that had no majority was still taken: on real processes `picket backup` saved the other cluster and exited with 0. It also heeded `picket node lost`.
- **Cause.** An address counted as inherited only if the manager spelled it alike. And a manager that was still waiting, and so named no peers, was not checked at all.
- **Fix.** When most of the list is neither answering nor among that manager's peers, even once resolved, a new node waits. A command fails if that manager has a majority, since most of the list would then answer, or if its own address resolves to the one given.
  Otherwise it looks just like the last of our own managers behind a proxy, so it binds nobody: a command waits for more answers, and a backup fails. Only `picket status` shows its answer, after saying that it may be another cluster's.
- **Test.** `TestALoneStrangerIsNotTakenHoweverItIsSpelled` and `TestALoneManagerWithNoMajorityBindsNoCommand` in `internal/net/control`.
- **Cost.** Behind proxies, a new node needs most of the managers, and an operator who reaches just one manager must list that one alone. Status then waits up to 2 s for those that are paused.
