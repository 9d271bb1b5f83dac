# Admin commands reached another cluster

Scripts: `identity_commands_reach_other_cluster`. **Fixed.**

- **Found by** independent testing of `283f004`, in its part on identity.
- **How it showed.** With one stale address in `--managers`, `picket backup` saved another cluster and exited with 0, and `picket settings` changed both.
- **Cause.** The client took the status with the highest version, and sent each command to every address. No request named a cluster.
- **Fix.** Rule I3. The client finds out which cluster is meant, fails if that is unclear, and names it in each command.
- **Test.** `TestCommandsReachOneClusterOnly` in `internal/net/control`.
- **Cost.** A command first asks for the status, which takes 0.4 s if a manager is paused. A list in which most addresses are stale is refused. See also [a stranger that is spelled otherwise](identity_lone_stranger_spelled_otherwise.md).
