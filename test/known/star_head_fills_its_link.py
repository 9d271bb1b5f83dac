"""A few writes fail while every chain takes large values over slow links.

Promise (docs/design/protocol.md, W7): "Load is no reason to refuse."
Steps: each node may send 100 Mbit/s. 48 clients write 1 MB values to 24 chains for 14 s, and one more writes a byte.
Expected: every write succeeds. What comes, in about one run of three: an INDOUBT or UNAVAILABLE.
--control: eight clients write such values to one chain, and the byte goes to another. That failed too, until heads took turns.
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
    chains, flooded, flooders = (2, 1, 8) if CONTROL else (24, 24, 48)
    with Cluster(nodes=6, chains=chains) as c:
        cap_links(c, 100)
        heads, end, replies = [c.members(chain)[0] for chain in range(chains)], now() + 14, collections.Counter()

        def write(client):
            chain, value = (client % flooded, os.urandom(1000 << 10)) if client else (1, b"x")
            conn = c.conn(heads[chain], 20)
            while now() < end:
                replies[chain, str(conn.ask("SET", f"{{{c.keys[chain]}}}{client}", value)).split()[0]] += 1
                time.sleep(0.02)

        with ThreadPoolExecutor(flooders + 1) as pool:
            list(pool.map(write, range(flooders + 1)))
        say(dict(replies))
        if failed := {kind: count for kind, count in replies.items() if kind[1] != "OK"}:
            return f"by chain, these writes failed: {failed}"


run(story)
