"""Writes fail, also on another chain, while one chain takes large values over slow links.

Promise (docs/design/protocol.md, W7): "Load is no reason to refuse."
Steps: each node may send 100 Mbit/s. Eight clients write 1 MB values to one chain for 14 s, and one writes a byte to another.
Expected: every write succeeds. What comes: INDOUBT and UNAVAILABLE, and one head after another steps aside.
--control: the links carry 1,000 Mbit/s.
"""
import collections, os, subprocess, time
from concurrent.futures import ThreadPoolExecutor
from lib import CONTROL, Cluster, now, run, say


def cap_links(c, mbit):
    commands, rules = ["ip link set lo mtu 16000", "tc qdisc add dev lo root handle 1: htb"], ""
    for i, node in enumerate(c.nodes(), 1):
        commands.append(f"tc class add dev lo parent 1: classid 1:{i} htb rate {mbit}mbit burst 64k quantum 16000")
        rules += f"meta skgid {c.ports[node]} meta priority set 1:{i}\n"
    for command in commands:
        subprocess.run(command.split(), check=True)
    subprocess.run(["nft", "-f", "-"], input="table inet cap {\nchain o { type filter hook output priority 1;\n" + rules + "}\n}\n", text=True, check=True)


def story():
    with Cluster(nodes=6, chains=2) as c:
        cap_links(c, 1000 if CONTROL else 100)
        heads, end, replies = [c.members(0)[0], c.members(1)[0]], now() + 14, collections.Counter()

        def write(client):
            chain, value = (0, os.urandom(1000 << 10)) if client else (1, b"x")
            conn = c.conn(heads[chain], 20)
            while now() < end:
                replies[chain, str(conn.ask("SET", f"{{{c.keys[chain]}}}{client}", value)).split()[0]] += 1
                time.sleep(0.02)

        with ThreadPoolExecutor(9) as pool:
            list(pool.map(write, range(9)))
        say(dict(replies))
        if failed := {kind: count for kind, count in replies.items() if kind[1] != "OK"}:
            return f"by chain, these writes failed: {failed}"


run(story)
