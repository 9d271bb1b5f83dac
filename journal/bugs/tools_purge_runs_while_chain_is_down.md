# A purge ran while every member of a chain was dead

Scripts: `tools_purge_runs_while_chain_is_down`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on the operator's tools.
- **How it showed.** It purged the other nodes. With one member back it refused.
- **Cause.** It refused only for a chain called `down`, and such a chain is called `unheard`. A halted chain passed too, and so did any chain while no manager led.
- **Fix.** It refuses in all those cases. It first waits 3 s, in which a new leader hears from the chains.
- **Test.** `TestAPurgeRefusesWhileNoMemberOfAChainRuns` in `internal/tools/backup`.
- **Cost.** A purge needs a leading manager. A chain that fails after the purge's look at the status is still not noticed.
