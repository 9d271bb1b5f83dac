# Trying the operator's path

**Problem.** Every feature for operators had a test, but nobody had followed the documents from a fresh clone. The alerts
had never fired, the units had never run, and the rolling restart had two measurements, both on an overloaded machine.

## The rolling restart

**Measured** with `go test ./test -run - -bench RollingRestart -benchtime 3x`, on six cores of a machine whose other cores
and disk were busy. Each figure is the slowest write of three restarts of all eight processes. No request was lost in any.

| Build | Plain | TLS and AUTH |
|---|---|---|
| 36ef4e8, on cores shared with other work and the disk's interrupts | **270 ms** | **278 ms** (two restarts, by a throw-away copy that timed each step) |
| Just after 4dc48f6, on other cores | 170, 193, 74 ms | 205, 87, 96 ms |

The two rows differ in build and in cores, so they do not show a gain. The aim of 250 ms holds on cores that are free, with
little to spare. In the timed copy the slow writes began as a node left, or as it rejoined: all 400 chains change their view at
once then. A manager's restart delayed none by more than 64 ms.

**A wrong guess.** A node that has just started takes about 100 ms over its first password, and the Go client waits for that
connection even if it has one to another member. A client that connected in the background instead was no quicker: 105, 96 and
136 ms against 114, 106 and 77, in alternating single restarts with TLS. It was dropped.

## The units

`systemd-analyze verify` passes both. The machine was not started by systemd, so a script took its place. It read each unit, and ran
its `ExecStart` as a user with no capabilities, on a read-only root, with the unit's environment, credentials and linked state
folder. Three managers and six nodes ran so, with TLS, at the addresses of `deploy/`. Under `strace`, a node and a manager made no
system call outside `@system-service`, through `init`, traffic, a backup, a verification and SIGTERM. Untried: systemd's own
sandbox, its restarts, and the order at boot.

On that cluster these worked as the documents say: adding and draining a node, replacing a manager, rebuilding the views under load,
`node lost`, a change of CA, stopping everything, and a restore.

## The alerts

`deploy/alerts_test.yml` makes each fire, and has all stay quiet through a node's restart. A Go test checks that each of its series
is one that real processes export. Prometheus 2.42, with `deploy/prometheus.yml`, then watched the cluster above:

| What was done | What fired |
|---|---|
| A node left down | PicketNodeDown |
| Two managers and three nodes killed, under load | PicketNoManagerMajority, PicketLeasesExpired, PicketWitnessesDown, PicketRequestsFailing |
| Everything stopped, and two nodes of six started | PicketChainsUnwritable |
| Three nodes of five killed | PicketChainAtRisk |
| A certificate of 20 days | PicketCertificateExpiring |

The other seven have fired only in the rules' tests.

## What tripped, and was mended

- Alerts from the leader carried its name, so each change of leader began their wait again.
- Nothing warned of an expiring certificate unless the process happened to restart in its last month.
- A node of another wire version joined, was given replicas, and logged only broken links. The managers now refuse it.
- `picket version` left out the managers' disk format and the backups', though an upgrade is judged by that line.
- With `PICKET_CERTS` set, as the runbook advises, `picket dev` could not start: its processes inherited it.
- Managers logged in another format than nodes. `picket status` counted lost and drained nodes among those that serve.
- Two managers of three elect nobody while half of the witnesses are down. Rule M3 said so, but the promises did not.
