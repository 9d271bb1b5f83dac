"""A follower deletes the keys of a slot that changed hands without them, if the giver has migrated any other key.

Promise (docs/import.md, The same source): keys that Redis has lost are deleted only after --same-source.
Steps: the follower is stopped. One slot is migrated properly. Another, with 100 wallets, is claimed with SETSLOT alone,
so its old master drops the keys. The follower is run again.
Expected: it stops, and Picket keeps the only copy. What comes: it deletes the wallets.
--control: the first slot is not migrated.
"""
from lib import CONTROL, run, say, slot, until
from movein_lib import Import, Server, in_picket, pipelined, small_cluster


def member(port):
    return Server(port, "--cluster-enabled", "yes", "--cluster-port", port + 1)


def story():
    with small_cluster() as c, member(22900) as taker, member(22904) as giver:
        giver.ask("CLUSTER", "SET-CONFIG-EPOCH", 1)
        taker.ask("CLUSTER", "SET-CONFIG-EPOCH", 2)
        taker.ask("CLUSTER", "ADDSLOTSRANGE", 0, 8191)
        giver.ask("CLUSTER", "ADDSLOTSRANGE", 8192, 16383)
        giver.ask("CLUSTER", "MEET", "127.0.0.1", taker.port, taker.port + 1)
        until("the cluster", lambda: all("cluster_state:ok" in s.ask("CLUSTER", "INFO") for s in (taker, giver)))
        taker_id, giver_id = taker.ask("CLUSTER", "MYID"), giver.ask("CLUSTER", "MYID")
        other, keys = "{d}bag", [f"{{a}}wallet:{i}" for i in range(100)]
        pipelined(giver.conn, [("SET", key, 100) for key in [other, *keys]])
        with Import(c, taker, "--follow") as follower:
            follower.must_say("safe to switch")
            follower.interrupt()
        assert None not in in_picket(c, keys)
        if not CONTROL:
            taker.ask("CLUSTER", "SETSLOT", slot(other), "IMPORTING", giver_id)
            giver.ask("CLUSTER", "SETSLOT", slot(other), "MIGRATING", taker_id)
            giver.ask("MIGRATE", "127.0.0.1", taker.port, other, 0, 5000)
            for server in (taker, giver):
                server.ask("CLUSTER", "SETSLOT", slot(other), "NODE", taker_id)
        taker.ask("CLUSTER", "SETSLOT", slot(keys[0]), "NODE", taker_id)
        until("the giver to give way", lambda: "MOVED" in str(giver.conn.ask("GET", keys[0])))
        with Import(c, taker, "--follow") as follower:
            follower.says("safe to switch", within=15)
            code = follower.interrupt()
        say("the import exits with", code)
        if gone := in_picket(c, keys).count(None):
            return f"the import has deleted the only copy of {gone} wallets, and exits with {code}"


run(story)
