# A command or a new node took a lone stranger whose address was spelled otherwise

Scripts: none. **Fixed.**

- **Found by** reading the code.
- **How it showed.** In a test. Two of `--managers` were down, and another cluster's manager had inherited the third address, under another name in its own `--peers`. A command obeyed it, and a new node joined it.
- **Cause.** An address counted as inherited only if the manager spelled it alike.
- **Fix.** When most of the list is neither answering nor among that manager's peers, even once resolved, a new node waits. A command fails if that manager has a majority, since most of the list would then answer.
- **Left.** A stranger that has no majority either cannot be told from the last of our own managers behind a proxy. It can change no setting, but `status` and `backup` take it.
- **Test.** `TestALoneStrangerIsNotTakenHoweverItIsSpelled` in `internal/control`.
- **Cost.** Behind proxies, a new node needs most of the managers, and an operator who reaches just one of a working majority must list that one alone.
