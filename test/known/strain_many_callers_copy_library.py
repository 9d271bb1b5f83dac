"""Promise (docs/commands.md, Connections; docs/deploy.md): 10,000 clients; 680 MiB for all requests and replies; a node takes its --cache
and at most about 1 GB more.
Steps: a library of 200 KB is loaded. Each of 1,000 clients sends TXNs of ten FCALLs, one at a time, each of 500 bytes.
Expected: the node, with a cache of 64 MiB, stays under 1.1 GB (the script allows 1.5).
What comes: each request grows to 2 MB once it has been read, and no budget covers that. 10,000 clients with a larger library would take 40 GB.
--control sends the same 2 MB from each client, as EVALs with their source. Those wait their turn."""
from lib import CONTROL, Cluster, encode, now, run, say
from strain_lib import Probe, crowd, peak_memory

CLIENTS, LIMIT_MB = 1000, 1500
PADDING = "-- a line of the catalogue, of some length, to stand for real code\n" * 3000


def story():
    with Cluster(nodes=1, chains=4, init=["--replicas=1"]) as c:
        assert c.ask("n1", "FUNCTION", "LOAD", f"#!lua name=shop\n{PADDING}redis.register_function('buy', function(k) return redis.call('INCR', k[1]) end)") == "shop"
        step = encode(4, *(("EVAL", PADDING + "return redis.call('INCR', KEYS[1])") if CONTROL else ("FCALL", "buy")), 1, "k")[4:]
        assert c.ask("n1", "FCALL", "buy", 1, "k") == 1
        probe = Probe(c, "n1", "INCR", "{p:7}:gems")
        say(dict(crowd(c.ports["n1"], CLIENTS, lambda i: b"*53" + encode("TXN", "k", f"order-{i}-{now()}")[2:] + step * 10, 5)))
        say("another client:", probe.end(), "| peak:", peak := peak_memory(c, "n1"), "MB")
        return peak > LIMIT_MB and f"{CLIENTS} clients with one small request each took a node with a cache of 64 MiB to {peak} MB"


run(story)
