"""A rebuild without some nodes misses a split. A later split reuses that chain's ID. When the nodes return, the next rebuild
gives a sound chain's slots to a chain that never had them.
Promises: chain IDs are never reused (M6); a lost chain comes back with its disks, as status says; a slot goes to the chain that held it last (M5).
Steps: handover_lost_nodes_return_with_unknown_chain, with one split of chain 0 before the lost nodes return.
--control has no cut, so that the first rebuild knows of the split."""
import subprocess, time
from lib import CONTROL, Cluster, MANAGERS, run, say, until
from handover_lib import insist, key_in, problems, status


def rebuild(c, *flags):
    c.stop(*(m for m in MANAGERS if m in c.running))
    c.wipe(*MANAGERS)
    c.start(*MANAGERS)
    code, said = c.picket("manager", "rebuild", "--timeout=15s", *flags)
    if code and "--accept-loss=" in said.split()[-1]:
        say(said.splitlines()[-1])
        code, said = c.picket("manager", "rebuild", "--timeout=15s", *flags, said.split()[-1])
    say(f"the rebuild exited with {code}: {said.splitlines()[-1]}")


def story():
    with Cluster(nodes=7, chains=2, init=["--replicas=3"]) as c:
        time.sleep(2)
        staying, keys = c.members(0), [key_in(0, 3000), key_in(5000, 8000), key_in(9000, 11000), key_in(12500, 13000), key_in(15000, 16383)]
        lost = [n for n in c.nodes() if n not in staying]
        read = lambda: [str(insist(c, staying[0], "GET", key, seconds=2))[:11] for key in keys]
        layout = lambda: [(x["id"], x["slots"], x["members"]) for x in status(c)["chains"]]
        for key in keys:
            assert insist(c, lost[0], "SET", key, "first") == "OK"
        if not CONTROL:
            c.cut([(n, m) for n in staying for m in MANAGERS])
        time.sleep(5)
        c.must("chain", "split", "1", "--at", "14000")
        until("the split", lambda: len(status(c)["chains"]) == 3)
        time.sleep(1)
        say(layout())
        c.stop(*lost, *MANAGERS)
        c.cut()
        rebuild(c, "--lost", ",".join(lost))
        c.must("chain", "split", "0", "--at", "4000")
        until("the split", lambda: status(c)["chains"][0]["slots"][1] == 3999)
        for key in keys[:2]:
            assert insist(c, staying[0], "SET", key, "paid") == "OK"
        say(layout())
        c.start(*lost)
        time.sleep(10)
        say(layout(), read(), problems(c)[:600])
        for _ in range(1):
            if read() != ["paid"] * 2 + ["first"] * 3:
                rebuild(c)
                time.sleep(4)
                say(layout(), read(), problems(c)[:600], c.died())
        if (got := read()) != ["paid"] * 2 + ["first"] * 3:
            say(status(c).get("slotless_chains"), subprocess.getoutput(f"grep -r . {c.dir}/n*/aside"))
            return f"every node has its true disk, yet the keys read {got}, and the layout is {layout()}"


run(story)
