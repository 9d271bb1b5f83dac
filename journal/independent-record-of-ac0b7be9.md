# The independent record of `ac0b7be9`, and of the commits just before

Two recorders that share no code with Picket noted what clients sent and got under faults. One is the forerunner of [test/record](../test/record), with its own model.
The other, the shop's, records purchases, repeats, `OUTCOME`s and reads at every node, and uses no feed. Neither was changed.

**No record shows a lost or doubled write, or a stale read. Seven of nine runs held. One failed on a crash, which is mended, and one did not settle in time.**
The host was crowded and the data was in memory, so nothing here speaks of speed or of limits on time.

| Seed | Commit | Recorder, nodes | What struck | Requests | Verdict |
|---|---|---|---|--:|---|
| 541204 | `1b5babf8`, with the race detector | Model, 5 | Pauses and a kill, amid moves | 110,874 | **Failed:** a merge had not ended a minute after the last fault, at a load average over 200. No violation and no race. Not run again |
| 1101 | `ad8b6209` | Model, 5 on ext4 | Hanging disks, a power cut, kills, pauses, resets; a light load | 110,915 | Held |
| 1102 | `ad8b6209` and `e1856781` | Shop, 5 | Each start drew its release, amid kills, cuts, pauses and moves. Then the upgrade, and a restore | 136,978 | Held |
| 1103 | `f48a0a93` | Model, 5 on ext4 | 6 hangs of disks, 5 power cuts, kills of up to four nodes, pauses, resets, moves | 526,677 | **Failed:** [two nodes crashed](bugs/record_blocking_read_crashes_new_node.md) as they started. The record passes |
| 1104 | `f48a0a93` | Shop, 7 | Kills of up to four, 3 blackouts, pauses, resets, no majority | 688,730 | Held |
| 1103 | `36c28638`, with the mend | As before | 8 hangs, 5 power cuts, and the rest as before | 218,908 | Held |
| 1105 | `36c28638` | Shop, 7 | Kills, stops, 2 blackouts, a pause, a cut | 594,460 | Held |
| 1106 | `ac0b7be9` | Model, 7 | Cuts, pauses, kills, an empty disk, no majority amid a replacement, the hot key's chain, moves | 233,351 | Held |
| 1107 | `ac0b7be9` | Model, 5, with 3 replicas, a cache of 16 MiB and 60,000 cold tags | Stops, kills, pauses, resets, moves | 316,153 | Held |

A stale read, a lost write and a doubled one, each planted in the record of 1101, were caught.

| Promise | Verdict |
|---|---|
| No acknowledged write is lost, and a refused one has no effect | Held |
| Each read is current, and a command, TXN or `EXEC` is one instant | Held |
| A request ID applies once, and a repeat or `OUTCOME` gets the first reply | Held |
| A connection's commands on a slot keep their order | Held |
| A transfer moves its goods once, and ends | Held |
| The feed has no gap or repeat, and nothing expires early | Held |
| A cluster rolls from `e1856781` and back while it serves, and a backup restores to one instant | Held, in one light run |
| A restarted node comes back by itself, and no process crashes | **Broken** in 1103, and held after the mend |
| The cluster ends whole, with equal replicas | Held, but for the two failed runs |

**Not checked:** how soon writes resume, the limits on latency, users and TLS, regions, wrong clocks, damaged files, full disks, and archives.
