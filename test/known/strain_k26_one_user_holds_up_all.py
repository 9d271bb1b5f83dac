"""Promise (docs/commands.md, Overload): a client that asks for more than its share is read more slowly, so others go on.
Steps: 100 connections loop on an EVAL_RO that runs until its steps are used up. Another client GETs a save of 200 KB at the same node.
Expected: the GET takes under 1.5 s. What comes: it waits behind all of them, since they share one queue for four piece makers.
--control sends the same flood to another node, which runs on the same cores."""
from lib import CONTROL, Cluster, encode, run, say
from strain_lib import Probe, crowd


def story():
    with Cluster(nodes=3, chains=2, init=["--replicas=3"]) as c:
        assert c.ask("n1", "SET", "save", "s" * 200000) == "OK"
        probe = Probe(c, "n1", "GET", "save")
        say(dict(crowd(c.ports["n2" if CONTROL else "n1"], 100, lambda i: encode("EVAL_RO", "local s while true do s = tostring(1.5) .. 'x' end", 1, "k"), 8)))
        say("the GETs:", probe.end())
        return (probe.longest > 1.5 or probe.errors) and f"beside one user's scripts, another's GETs: {probe}"


run(story)
