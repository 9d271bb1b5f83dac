#!/usr/bin/env python3
"""One machine's part in the faults of a run on many. Start it in the background on the observer, the managers and the victims,
with the same flags, while run.py runs there. Each goes by its own clock. The victims need root and nft."""
import argparse
import binascii
import collections
import concurrent.futures
import contextlib
import json
import os
import re
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path
from typing import Any

import run
import watch

# Seconds from the end of the calm part of the peak.
TIMES = {
    "hot key": 0,
    "recording": 40,
    "death": 55,  # one machine falls silent for good
    "lost": 70,  # an operator says so, and its replicas are copied
    "cut": 82,  # one manager dies, more machines are cut off, and the leader dies while it removes them
    "majority": 102,  # the first manager is back
    "healed": 110,  # so are the leader and the machines
    "sick disk": 160,  # the machines' owner slows a disk, which a machine cannot do to itself
    "sound disk": 190,
    "end": 220,
}
HOT_KEY_RUNS = 2
SLOTS = 16384
FIREWALL_TABLE = "inet picket_faults"

Status = dict[str, Any]


class Stage:
    def __init__(self, args: argparse.Namespace) -> None:
        self.args, self.about = args, run.events(args.logs)[0]
        self.hosts: dict[str, list[str]] = self.about["hosts"]
        self.names = {host: f"n{i}" for i, host in enumerate(self.hosts["node"])}
        self.managers = ",".join(f"{host}:{run.MANAGER_PORT}" for host in self.hosts["manager"])
        self.times = {name: args.at + args.calm + seconds for name, seconds in TIMES.items()}
        self.record = watch.Record(args.logs / "record.jsonl")
        self.children: list[subprocess.Popen[bytes]] = []

    def play(self) -> None:
        args, host = self.args, self.about["host"]
        self.record.add("faults", pid=os.getpid(), calm=args.calm, times=self.times, dead=args.dead, cut=args.cut)
        if host == args.dead:
            self.die()
        elif host in args.cut:
            self.be_cut_off()
        elif self.about["role"] == "manager":
            self.lose_majority()
        elif self.about["role"] == "observer":
            self.observe()
        threading.Event().wait()

    def until(self, name: str, offset: float = 0) -> None:
        watch.sleep_until(self.times[name] + offset)

    def spawn(self, name: str, *argv: Any) -> subprocess.Popen[bytes]:
        with open(self.args.logs / f"{name}.log", "ab") as log:
            self.children.append(subprocess.Popen([str(word) for word in argv], stdout=log, stderr=log))
        return self.children[-1]

    def call(self, name: str, *argv: Any) -> None:
        began = time.time()
        status = self.spawn(name, *argv).wait()
        self.record.add("called", name=name, began=round(began, 2), status=status)

    def status(self) -> Status:
        """Returns nothing if no manager answers."""
        asked = subprocess.run([self.about["picket"], "status", "--json", "--managers", self.managers], capture_output=True)
        return json.loads(asked.stdout or "{}")

    def drop_packets(self, but: list[str]) -> None:
        """Silently drops all that Picket sends and gets here, but for this machine's own packets and those of some hosts."""
        hosts = ", ".join(map(socket.gethostbyname, ["127.0.0.1", self.about["host"], *but]))
        ports = f"{{ {run.NODE_PORT}-{run.ADMIN_PORT}, {run.MANAGER_PORT}-{run.MANAGER_PORT + 2} }}"
        rules = "".join(f"""chain {hook} {{
            type filter hook {hook} priority 0; ip {other} {{ {hosts} }} accept
            meta l4proto {{ tcp, udp }} th sport {ports} drop; meta l4proto {{ tcp, udp }} th dport {ports} drop
        }}\n""" for hook, other in (("input", "saddr"), ("output", "daddr")))
        subprocess.run(["nft", "-f", "-"], input=f"table {FIREWALL_TABLE} {{\n{rules}}}\n", text=True, check=True)
        self.record.add("fault", name="silent")

    def kill(self, process: dict[str, Any], **facts: Any) -> None:
        os.kill(process["pid"], signal.SIGKILL)
        self.record.add("fault", name="killed", **facts)

    def die(self) -> None:
        """The packets go first, so that no peer hears a connection close."""
        self.until("death")
        self.drop_packets(but=[])
        self.kill(run.spawned(self.args.logs, "node"))

    def be_cut_off(self) -> None:
        """Clients still reach the node, which goes on believing in its old views."""
        self.until("cut")
        self.drop_packets(but=self.hosts["generator"] + self.hosts["observer"])
        self.until("healed")
        subprocess.run(["nft", f"delete table {FIREWALL_TABLE}"], check=True)
        self.record.add("fault", name="healed")

    def lose_majority(self) -> None:
        """The leader dies, and so do the fewest others that leave no majority."""
        self.until("cut", -4)
        me, leader, process = f"m{self.about['index']}", self.status()["leader"], run.spawned(self.args.logs, "manager")
        count = len(self.hosts["manager"])
        if me == leader:
            self.kill(process, removals=self.await_removals())
            self.until("healed")
        elif me in [f"m{i}" for i in range(count) if f"m{i}" != leader][:count // 2]:
            self.until("cut", -1)
            self.kill(process)
            self.until("majority")
        else:
            return
        self.spawn("manager", *process["argv"])
        self.record.add("fault", name="restarted")

    def await_removals(self) -> int:
        """Returns as soon as the leader has logged enough views without the nodes that are cut off, or has had long enough."""
        victims = "|".join(self.names[host] for host in self.args.cut)
        removal = re.compile(rf'msg="issued views" .*?reason="[^"]*\b(?:{victims})\b[^"]*" count=(\d+)')
        self.until("cut")
        with open(self.args.logs / "manager.log") as log:
            log.seek(0, os.SEEK_END)
            text, removals = "", 0
            while removals < self.args.removals and time.time() < self.times["cut"] + 5:
                time.sleep(0.001)
                text += log.read()
                removals = sum(map(int, removal.findall(text)))
        return removals

    def observe(self) -> None:
        args, picket = self.args, self.about["picket"]
        nodes = [f"{host}:{run.NODE_PORT}" for host in self.hosts["node"]]
        watch.sleep_until(args.at - 3)
        before = self.status()
        (args.logs / "status.json").write_text(json.dumps(before))
        watch.background(self.follow_status, {c["id"] for c in before["chains"] if self.names[args.dead] in c["members"]})
        watch.background(self.measure_hot_key, nodes)
        watch.background(self.record_clients, [node for node in nodes if node.rpartition(":")[0] not in (args.dead, *args.cut)])
        self.until("lost")
        watch.background(self.call, "lost", picket, "node", "lost", "--managers", self.managers, self.names[args.dead])
        self.until("cut", -3)
        cut = {self.names[host] for host in args.cut}
        changing = [chain for chain in self.status()["chains"] if chain["learners"] or cut & set(chain["members"])]
        for offset in (-12, -4):
            self.until("majority", offset)
            self.record.add("census", views=self.census(changing), before={chain["id"]: chain["view"] for chain in changing})

    def measure_hot_key(self, nodes: list[str]) -> None:
        self.until("hot key")
        for _ in range(HOT_KEY_RUNS):
            self.call("hot-key", self.args.lab, "hot-key", "--nodes", ",".join(nodes))

    def record_clients(self, nodes: list[str]) -> None:
        args = self.args
        self.until("recording")
        self.call("recording", args.lab, "drill", "record", args.record, "--addrs", ",".join(nodes[:12]), "--name", f"run{args.at}",
                  "--for", f"{TIMES['end'] - TIMES['recording']}s", "--pace", args.pace)
        self.call("verdict", args.lab, "drill", "check", args.record)

    def follow_status(self, bereft: set[int]) -> None:
        """Records in a few figures what the managers say, every two seconds. The dead machine was in the bereft chains."""
        dead = self.names[self.args.dead]
        while True:
            began, status = time.time(), self.status()
            if chains := status.get("chains"):
                (self.args.logs / "last-status.json").write_text(json.dumps(status))
                self.record.add(
                    "status", leader=status["leader"], health=collections.Counter(chain["health"] for chain in chains),
                    unwritable=sum(not chain["writable"] for chain in chains), learning=sum(bool(chain["learners"]) for chain in chains),
                    copying=sum("copies" in chain for chain in chains), bereft=len(bereft),
                    repaired=sum(c["id"] in bereft and dead not in c["members"] and c["health"] == "whole" for c in chains),
                    out={node["name"]: node["quarantine"].get("aside", "quarantined") for node in status["nodes"] if "quarantine" in node})
            watch.sleep_until(began + 2)

    def census(self, chains: list[dict[str, Any]]) -> dict[int, dict[str, list[Any]]]:
        """Asks every member of the chains for its view, its role and whether it holds a lease."""
        keys = {binascii.crc_hqx(b"%d" % key, 0) % SLOTS: key for key in range(200_000)}  # that reaches every slot
        views: dict[int, dict[str, list[Any]]] = {chain["id"]: {} for chain in chains}

        def ask(host: str) -> None:
            name = self.names[host]
            with contextlib.suppress(OSError), socket.create_connection((host, run.NODE_PORT), timeout=3) as conn:
                replies = conn.makefile("rb")
                for chain in (chain for chain in chains if name in chain["members"]):
                    conn.sendall(f"PICKET VIEW {keys[chain['slots'][0]]}\r\n".encode())
                    fields = read_pairs(replies)
                    views[chain["id"]][name] = [int(fields["view"]), fields["role"], fields["lease"] == "1"]

        members = {name for chain in chains for name in chain["members"]}
        with concurrent.futures.ThreadPoolExecutor(64) as pool:
            list(pool.map(ask, [host for host, name in self.names.items() if name in members]))
        return views


def read_pairs(replies: Any) -> dict[str, str]:
    """Reads a reply that lists names and values, none of which holds a line break."""
    def word() -> str:
        line = replies.readline()
        return (replies.readline() if line.startswith(b"$") else line[1:]).decode().strip()

    heading = replies.readline()
    if not heading.startswith(b"*"):
        raise ConnectionError(heading)
    return {word(): word() for _ in range(int(heading[1:]) // 2)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    flag = parser.add_argument
    flag("--logs", type=Path, required=True, help="as for run.py")
    flag("--at", type=int, required=True, help="when the warm-up ends, in Unix seconds")
    flag("--calm", type=int, default=120, help=f"seconds with no fault; the generators' --duration is {TIMES['end']} more")
    flag("--dead", required=True, metavar="HOST", help="the node's machine that dies")
    flag("--cut", type=lambda hosts: hosts.split(","), required=True, metavar="HOST,...", help="those that are cut off amid the repair")
    flag("--removals", type=int, default=60, help="the leader dies once it has logged so many of their removals")
    flag("--lab", required=True, help="picket-lab, for the hot key and the recording clients")
    flag("--record", type=Path, required=True, metavar="FILE", help="where the recording clients write; it is large")
    flag("--pace", default="10s", help="their mean time between writes to one chain")
    stage = Stage(parser.parse_args())
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        stage.play()
    except KeyboardInterrupt:
        for child in stage.children:
            child.kill()


if __name__ == "__main__":
    main()
