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

## Details for operators

The manual leaves these out, since a message or `--help` says them when they matter.

- A variable that looks like a misspelling of a flag's is refused, and any other that begins with `PICKET_` gets a warning.
- Spaces around a name, an address or a list's items are dropped. A path or URL is refused if it has a space at either
  end, or an invisible character. An empty required value is refused too.
- A new node is refused if its name, machine, zone or region differs from a running node's only in letter case.
- An address needs its port. `--advertise` takes none, so ports cannot be mapped to others.
- A size takes a unit, as in `512MiB` or `5 GB`. A bare number is bytes, and must be at least 65536.
- Users files, certificates and keys may have any line ends, and be UTF-8, or UTF-16 with a byte order mark. A key must have no passphrase.
- Each new connection looks its name up again, and one that reaches the wrong process is closed.
- While a lookup fails or takes over 100 ms, the name's last good address is used. A starting process has none, so it
  gives a lookup 20 s, and cannot join while DNS is down. List two name servers, or use IP addresses.
- "No such name" is believed at once. So publish a name for as long as its process runs, ready or not.
- A stopping node forwards until its clients have been quiet for half a second, and gives the replies that it owes two seconds more.
  redis-py 4.3 may stall for a second, and with `read_from_replicas` it raises a few `IndexError`s, since it expects all the slots of one head to have equally many replicas.
- In rolling restarts under about 7,000 writes a second on six cores, no request was lost, and the slowest write took 74 to 205 ms
  (`go test ./test -run - -bench RollingRestart -benchtime 3x`). It has not been timed at peak load.
- With `--restart-from most`, a disk does not count if its node was removed from the chain before a node that is still away.
- As a container's first process, `picket node` runs the node as its child, and passes on signals and the exit code. `docker kill` costs a lease,
  and so does running out of memory where that kills the whole container.
- On macOS each sync is an `F_FULLFSYNC`, leases count on through sleep, and a node uses none of Linux's faster paths and does not see packet loss.
- `picket top` ranks a row by its share of the requests or of the bytes, whichever is larger. A request counts under its first key, and a client is all the connections
  with one name, user and host. A node samples beyond about 900 requests a second. A cluster of over 50 nodes is asked less often than once a second: every 20 s at 1,000 nodes.
- `picket clock accept` is refused by a node whose clocks are over five minutes from the given time, unless it is the old time and no majority has jumped.
- A node that restarts with unmended damage has status name all its chains, until the scrub has found the damage again.
- Admin commands refuse a `--managers` list that leads to two clusters, or whose addresses are mostly not the managers' own.
- After a rebuild, view numbers jump by a million or more. A chain that had never opened stays down, since it looks like one that has lost its data.
- A replica is set aside whole if it was too old to be checked, if a rebuild gave up its history, or if it was of a chain that a rebuild missed and whose ID a split has since taken (M12).
- After changing an alert's rule, run `promtool test rules deploy/alerts_test.yml`.

## What has been run

| | Checked | Never run |
|---|---|---|
| macOS | It compiles for both processors, without cgo; `make test-long` vets it. On Linux, a build with its slower paths passed `picket bench`'s checks | On a Mac at all, so neither sleep nor the build with cgo has been tried |
| `make release` | All four archives build, and the one for linux/amd64 runs | The other three |
| Image | Its `go build`, and `dockerfile-utils lint` | `docker build` |
| Compose file | Compose's own library loads it, and its commands form a cluster as plain processes | Under Docker |
| Kubernetes | `kubectl kustomize` builds it, it fits the API's types, and its commands form a cluster as plain processes, whose probes pass | On Kubernetes |
| Workflows | actionlint | On GitHub |
| Dashboard | `TestDashboardAgainstPrometheus` gets a number for every query | In Grafana |
| systemd units | `systemd-analyze verify` | Under systemd |
