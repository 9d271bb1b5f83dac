# The independent record of `9a9ed2db`

[test/record](../test/record) recorded clients' requests under faults, and checked them with its own model. Two runs went side by side on five cores.
Each was run once. **Eight of eleven held, and three failed.** In the nine runs that had only this commit's processes, the checker found no violation.

The eleven records have 2,489,780 requests. Checked were 1,342,447 reads, 255,870 plain writes, 115,746 TXNs (33,473 of them repeats), 46,844 EXECs,
34,536 transfers' replies, 554,414 entries of the feed, and 75 exports of backups, archives and restored clusters.

The checker was unchanged. `tools.py` had two edits, which a second reader found to change no check: it gives `picket feed` the CA under TLS, and it prints the status after a restore.

## Runs

Each run's seed is its number. All but run 6 also split and merged chains. "Tools" is `TOOLS=1`. The faults are those that were drawn.

| Run | Nodes, seconds | Settings | What struck | Requests | Verdict |
|---|---|---|---|---|---|
| 1 | 7, 90 | Users, tools, restores | No majority amid a replacement (4 times), two empty disks, pauses, a cut, resets | 210,917 | **Failed** in the last restore. The record passes |
| 2 | 6, 90 | Users, tools | Lost nodes, two rebuilds, swapped addresses, two managers killed, a backup and a verify amid faults | 198,504 | Held |
| 3 | 6, 90 | Users | Clocks 400 days ahead and 2 hours behind, damaged files, drains, no majority | 246,161 | Held |
| 4 | 6, 90 | Users, three regions | A region cut off (4 times), strikes on a move's ends and the hot key's chain, planned stops, a long absence | 356,803 | Held |
| 5 | 5, 70 | Users, tools, TLS, ext4 | Power cuts (one of everything), full disks, hanging disks | 164,327 | Held |
| 6 | 5, 50 | Users, tools, restores | Kills of up to three nodes and of the leader, an empty manager, stutters, stops, resets. Then all disks lost and restored | 102,984 | Held |
| 7 | 5, 25 after the upgrade | From `f1a3a4a`; no libraries | A roll, partly back, forward, `picket upgrade`; then no majority, a stop, a cut | 316,259 | **Failed:** two short `SCAN` tours |
| 8 | 5, 80 | Another uptime at each start | All nodes killed at once (4 times), with old and empty disks | 187,616 | Held |
| 9 | 6, 70 | Users | No majority with silent members (3 times), no manager at all, lasting cuts | 276,915 | Held |
| 10 | 5, 20 after the upgrade | From `07516e4a`; no libraries | A roll as in run 7; then no majority, a pause, a kill | 277,267 | **Failed:** 74 violations, from 49 EXECs |
| 11 | 7, 50 | Users | A blackout with the managers, damaged files, lossy and one-way cuts, a kill | 152,027 | Held |

Three trial runs came before, on earlier commits:

| Seed | Commit | Settings and faults | Requests | Verdict |
|---|---|---|---|---|
| 101 | `10e6ab91` | 6 nodes; users, tools, restores; cuts, kills, a stutter | 180,191 | **Failed** in the last restore. The record passes |
| 102 | `bd2b3aa9` | 5 nodes; a roll from `07516e4a` | 397,524 | **Failed:** 117 violations, from 77 EXECs |
| 103 | `bd2b3aa9` | As run 5 | 112,108 | **Failed:** `picket feed` printed nothing |

## The failures

**The last restore (run 1, and probably 101).** The script takes every disk of one chain, restores what is lost, and waits for a clean status.
In run 1 two retired chains lay on the same nodes. The restore exited with 0 and every chain took writes, but status went on reporting those two, as
[growing.md](../docs/run/growing.md) says that it will. So the script asks for more than is promised. It was not changed. Run 101 printed no status, but its logs fit.
The restored chain's data and repeats were therefore checked only in run 6, which had no moves: **no run checks a chain's restore after merges.**

**Short tours (run 7).** Two `SCAN` tours of the masters missed one chain's keys, 372 and 378 of 3,000, amid resets. That breaks H13. All three masters
that they visited still ran `f1a3a4a`, and two other nodes ran this commit. The earlier record had the same failure. There was no other violation.

**EXECs over a limit (runs 10 and 102).** An EXEC whose script's reply was over a limit applied its `SET`. That is
[a bug of `07516e4a`](bugs/ferry_exec_over_script_limits_half_applied.md), fixed since. The last came at 24.5 s and 74.6 s, and the last old node left at 59.0 s and 75.1 s.
The record does not show which node was the head. In run 10 one more EXEC got `Function not found` for its `FCALL`, at 0.8 s, when only `07516e4a` served
and the first `FUNCTION LOAD` had hardly been sent. The model lacks that reply. There was no other violation.

**The feed under TLS (run 103).** The script gave `picket feed` no CA, so it never connected, and all 24,885 entries counted as left out. Run 5 has the mended script.

## Planted faults

**All 28 were caught,** each with the violation that `check_test.go` names. 27 were planted one at a time in run 1's record, which passes without them.
`restored` was planted in run 6's, since run 1 did not reach its repeats.

| Planted | The checker said |
|---|---|
| `stale`, `both`, `rank`, `xread` | A read is stale or wrong |
| `lost` | A write is lost |
| `refused`, `library`, `order` | Applied though refused, or out of order |
| `twice`, `script`, `draw` | A wrong reply of a TXN or a write; another draw than was stored |
| `code`, `limit`, `watch` | Older code ran; an EXEC over a limit, or after a failed WATCH, ran |
| `outcome`, `payee`, `late` | A reply is not the transfer's outcome; wrong goods moved; a stage came after its end |
| `gap`, `moves`, `printed` | A page has a gap; changes are out of order; `picket feed` left out an entry |
| `early`, `ahead` | An entry is not its request's effect; the chain's time is over 2 s ahead |
| `tenant`, `reader`, `denied`, `listing` | A forbidden request was served; an allowed one got `NOPERM`; a tenant saw another's key |
| `backup`, `restored` | A backup has a tag as it never was; a repeat after a restore lacks its first reply |

## The promises

The IDs are those of the list of promises of `07516e4a`. "Held" means that no record of this commit alone broke the part that the load uses.
No limit on time is checked, except that no request hangs for 25 s.

| Group | Verdict | Not checked |
|---|---|---|
| A. The brief | Held: A1, A2, A4, A9 to A11, A17, A19 to A21. A15 and A16 by run 9's probes, where writes resumed within 1.0 s of the majority's return | A3, A6, A8, A18, A22. A5, A7 and A12 to A14 only by their effect on replies |
| B. Durability and reads | Held: B1 to B3, B5 to B7, B9, B12 | B10, B11, B13 to B15. B4 and B8 only by their effects |
| C. Failures | Held: C1, C2, C10, C11, C18 (damage on two nodes at most). After run 5's cut of everything, writes were back in about 7 s (C5) | The other times; C6, C12 to C17, C19 to C23, C25 to C30. C3 and C24 were only probed |
| D. Clocks | Held: D1, D6, and D2 and D7 to within 0.3 s and 2 s; D17 for a minority of wrong clocks | D3 to D5, D8 to D16. The latest read of a due key is only printed: 0.15 to 1.1 s, and 3.1 s after the power cut |
| E. Request IDs | Held: E1 to E5, E11, and E12 for three Go libraries | E6 to E10 |
| F. Transactions, transfers | Held: F1, F4 to F7, F9, F11, F12, F14 to F16, F19, F24, and that every transfer ends | F2, F3, F8, F10's time, F13, F17, F18, F20 to F23, F25 |
| G. Scripts | Held: G1, G2, G4, G6, G7, and two limits of a reply (G15). **`07516e4a` broke those limits' abort during the roll** | G3, G5, G8 to G14, G16 to G19 |
| H. Types | Held for the commands of the model: H1, H6, H8, H11 for `SSCAN`, H12, H13, and H15 to within 40 keys. **H13 broke beside `f1a3a4a`** | H2 to H5, H7, H9, H10, H14, H16 to H21 |
| I. Feed | Held: I1 to I3, I5 to I8, I13, and I10 for SIGTERM. Run 5's small disks excuse `FELLOFF` in the second reading | I4, I9, I11, I12, I14, I15 |
| J. Erasing | Held: J1, J2, J5, J6 | J3, J4, J7 to J12: nothing looks at files |
| K. Backups | Held: K1, K2, K7, K11, K17's cut and K30, through moves. K3, K15, K22 and K27 in run 6 only | K4 to K6, K8 to K10, K12 to K14, K16, K18 to K21, K23 to K26, K28, K31, and K29 for a chain's restore |
| L. Import | **Not checked** | All |
| M. Growth | Held: M1, M2's one owner, M4, over 340 marks of moves in the feeds | M3, M5 to M9 |
| N. Regions | Held: N1, and N2 by its effects, with no delay between regions | N3 to N13 |
| O. Upgrade | **Runs 7 and 10 failed,** as above. They show no lost write, stale read or ID applied twice (O1, O7), and `picket upgrade` ended beside a fault | O2 to O6, O8, O9 |
| P. Security | Held: P4 to P6, for one tenant and one read-only user. Run 5 used TLS | P1 to P3, P7 to P20 |
| Q. Limits | Held: Q1 for those two limits, and that `NOSPACE` has no effect | Q2 to Q12 |
| R. Go client | Held: R1 and R3, for reads, TXNs and transfers | R2, R4 to R16 |
| S. Operator | Each run of load ended with a clean `status --wait` and `picket verify`. Drains, `node lost` and rebuilds lost nothing | The promises themselves, S1 to S17 |

Of the kinds of fault, `isolate` was never drawn. `oldmanager` was drawn once, and only copied the disk. `settings` was drawn once, and changed nothing.
