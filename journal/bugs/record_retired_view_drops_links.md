# When a chain retires, nodes drop their links to each other

**Mended.** No answer was wrong.

- **Found by** the [recorded check](../independent-check.md) of `89550d10`, in the nodes' logs. With no fault, nodes dropped 7 connections in 50 ms for a "malformed message". Two runs with faults had 42 and 44.
  The bursts that were looked at followed a chain's retirement after a merge.
- **Cause,** by reading. A retired chain's last view has no members. A replica that had adopted it sent it to mates that were behind. A peer refuses such a view, and drops the link that all their chains share.
- **Mend.** That view now travels only in the map. `TestARetiredChainsLastViewIsNotPassedOn` shows it.
- The recorded check now fails on that line of the log. That is weak evidence of the mend, since one whole run before it had no such line.
