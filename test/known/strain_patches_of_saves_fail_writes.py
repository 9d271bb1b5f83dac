"""Promise (docs/commands.md, Overload; docs/runbook.md, PicketRequestsFailing): load alone causes no error; a client that asks for
more than its share is read more slowly, and never refused.
Steps: 300 clients each patch one byte of their own save of 1 MB with SETRANGE, one request at a time, for 3 s. The data is in memory. Another client buys with INCR.
Expected: no error. What comes: many patches, and at times the bystander's writes, get INDOUBT. The write window counts a
request's own bytes, and not the megabyte that it logs, so all 300 are let in at once.
--control has the same clients SET the whole save, which is more work for the same cores and disk. Nothing fails."""
from lib import CONTROL, Cluster, encode, run, say
from strain_lib import Probe, crowd, in_memory, views

CLIENTS, SIZE = 300, 1000000


def story():
    with in_memory() as root, Cluster(nodes=3, chains=128, init=["--replicas=3"], root=root, flags=lambda n: ["--feed-size=32MiB"]) as c:
        save = b"s" * SIZE
        before, probe = views(c), Probe(c, "n2", "INCR", "{p:7}:gems")
        counts = crowd(c.ports["n1"], CLIENTS, lambda i: encode("SET", f"save:{i}", save) if CONTROL else encode("SETRANGE", f"save:{i}", SIZE - 1, "x"), 3, 90)
        say(dict(counts))
        say("the bystander:", probe.end(), "| view changes:", sum(views(c)) - sum(before))
        failed = sum(n for what, n in counts.items() if what.startswith(("INDOUBT", "UNAVAILABLE")))
        return (failed or probe.errors) and f"with no fault, {failed} of {counts['done']} writes failed, and {len(probe.errors)} of a bystander's {probe.count}"


run(story)
