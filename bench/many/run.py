#!/usr/bin/env python3
"""One machine's part in a run on many. journal/bench-reference.md has the steps. Nothing is encrypted, so use a private network."""
import argparse
import contextlib
import json
import lzma
import os
import re
import shlex
import signal
import socket
import subprocess
import sys
import tarfile
import threading
import time
from pathlib import Path
from typing import Any

import bare
import watch

ZONES = 3
NODE_PORT, ADMIN_PORT, MANAGER_PORT, BARE_PORT = 7000, 7003, 7100, 7200
STEPS = ("quiet", "stream", "write", "read", "start")  # what all machines do together, --step seconds apart


def events(logs: Path) -> list[dict[str, Any]]:
    lines = (logs / "record.jsonl").read_text().split("\n")[:-1]  # the last may be half written
    return [json.loads(line) for line in lines]


def spawned(logs: Path, name: str) -> dict[str, Any]:
    return next(event for event in events(logs) if event["kind"] == "spawn" and event["name"] == name)


class Machine:
    """Runs the bare tests and then this machine's processes, and records when each reaches the end of a phase."""

    def __init__(self, args: argparse.Namespace) -> None:
        self.args = args
        self.hosts = {"manager": args.managers, "node": args.nodes, "generator": args.generators, "observer": [args.observer]}
        self.role = next((role for role, hosts in self.hosts.items() if args.host in hosts), "")
        if not self.role:
            sys.exit(f"{args.host} is not among --managers, --nodes, --generators or --observer")
        self.peers = self.hosts[self.role]
        self.index = self.peers.index(args.host)
        self.managers = ",".join(f"{host}:{MANAGER_PORT}" for host in args.managers)
        self.neighbour = args.nodes[(self.index + 1) % len(args.nodes)]
        if len(args.generators) % 2 == 0:
            sys.exit("use an odd number of generators and cells: players have four or five saves in turn, so with an even "
                     "number every other cell would get a quarter more data")
        args.folder.mkdir(parents=True)
        args.logs.mkdir(parents=True)
        self.record = watch.Record(args.logs / "record.jsonl")
        self.watch = watch.Watch(self.record, args.folder, args.interface, args.tunnel)
        self.children: list[subprocess.Popen[bytes]] = []

    def run(self) -> None:
        args = self.args
        times = {step: args.at + i * args.step for i, step in enumerate(STEPS)}
        model = re.search(r"model name\s*: (.*)", watch.text("/proc/cpuinfo"))
        self.record.add("machine", host=args.host, role=self.role, index=self.index, cores=os.cpu_count(), pid=os.getpid(),
                        processor=model and model[1], times=times, hosts=self.hosts, picket=args.picket)
        bare.serve(args.listen, BARE_PORT)
        watch.background(self.watch.sample)
        watch.background(self.watch.syncs)
        watch.background(self.watch.echoes, self.neighbour, BARE_PORT)
        if self.role in ("node", "generator"):
            self.bare_tests(times)
        watch.sleep_until(times["start"])
        {"manager": self.manager, "node": self.node, "generator": self.generator, "observer": lambda: None}[self.role]()
        threading.Event().wait()

    def bare_tests(self, times: dict[str, float]) -> None:
        """All machines do each test at once, since they may share hosts. Each streams to the next of its role, in a ring."""
        seconds, file = 0.6 * self.args.step, self.args.folder / "bare"
        watch.sleep_until(times["stream"])
        stream = bare.stream_rate(self.peers[(self.index + 1) % len(self.peers)], BARE_PORT, seconds)
        watch.sleep_until(times["write"])
        write = bare.write_rate(file, seconds, self.args.bare_mib * bare.MIB)
        watch.sleep_until(times["read"])
        lone_reads, reads = bare.read_rate(file, seconds / 2, 1), bare.read_rate(file, seconds / 2, 16)
        file.unlink()
        self.record.add("bare", stream=round(stream), write=round(write), lone_reads=round(lone_reads), reads=round(reads))

    def spawn(self, name: str, *argv: Any) -> subprocess.Popen[bytes]:
        with open(self.args.logs / f"{name}.log", "ab") as log:
            child = subprocess.Popen([str(word) for word in argv], stdout=log, stderr=log)
        self.record.add("spawn", name=name, pid=child.pid, argv=child.args)
        self.children.append(child)
        self.watch.picket.append(child.pid)  # it is never reaped, so its CPU time can be read after it ends

        def note_exit() -> None:
            ended = os.waitid(os.P_PID, child.pid, os.WEXITED | os.WNOWAIT)
            self.record.add("exit", name=name, status=ended and ended.si_status)

        watch.background(note_exit)
        return child

    def serve(self, name: str, port: int, *flags: str) -> None:
        args = self.args
        self.spawn(self.role, args.picket, self.role, "--insecure", "--name", name, "--dir", args.folder / name,
                   "--listen", f"{args.listen}:{port}", "--advertise", args.host, *flags)

    def manager(self) -> None:
        args = self.args
        peers = ",".join(f"m{i}={host}:{MANAGER_PORT}" for i, host in enumerate(args.managers))
        self.serve(f"m{self.index}", MANAGER_PORT, "--peers", peers)
        init = [args.picket, "init", "--managers", self.managers, "--nodes", str(len(args.nodes)), *shlex.split(args.init_flags)]
        if self.index == 0:
            self.spawn("init", *init)
            watch.background(self.keep_status)
        elif args.pause_managers:
            subprocess.run(init, check=True)  # it returns once every chain is open
            time.sleep(1)
            signal_manager(args.logs, "pause")

    def keep_status(self) -> None:
        """Keeps the newest status, from which the report learns each chain's members."""
        while True:
            time.sleep(2 * self.args.step)
            status = subprocess.run([self.args.picket, "status", "--json", "--managers", self.managers], capture_output=True)
            if status.stdout:
                (self.args.logs / "status.json").write_bytes(status.stdout)

    def node(self) -> None:
        args = self.args
        self.serve(f"n{self.index}", NODE_PORT, "--managers", self.managers, "--machine", args.host,
                   "--zone", f"zone{self.index % ZONES}", *shlex.split(args.node_flags))
        admin = f"http://{args.host}:{ADMIN_PORT}"
        self.await_ready(admin)
        self.record.add("ready")
        watch.background(self.watch.metrics, admin)
        turn = args.profile_every * self.index / len(args.nodes)  # so a few nodes are profiled at any time
        watch.background(watch.take_profiles, admin, args.logs, time.time() + turn, args.profile_every)

    def await_ready(self, admin: str) -> None:
        """Returns once a node holds replicas, and calls itself ready."""
        wanted = (rb'^picket_replicas\{role="(head|middle|tail)"\} [1-9]', rb"^picket_node_ready 1")
        while True:
            page = watch.fetch(f"{admin}/metrics", 5)
            if all(re.search(line, page, re.M) for line in wanted):
                return
            time.sleep(0.5)

    def await_every_slot(self, host: str) -> None:
        while True:
            with contextlib.suppress(OSError), socket.create_connection((host, NODE_PORT), timeout=5) as conn:
                conn.sendall(b"CLUSTER INFO\r\n")
                if b"cluster_state:ok" in conn.recv(4096):
                    return
            time.sleep(0.5)

    def generator(self) -> None:
        """Runs one part for each zone. With a generator for each cell, --own-cell keeps them all to the same cell."""
        args = self.args
        self.await_every_slot(self.neighbour)
        time.sleep(2)  # a part asks any node for the cells, and that one may hear of them later
        self.record.add("ready")
        parts = {zone: zone * len(args.generators) + self.index for zone in range(ZONES)}
        for zone, part in parts.items():
            self.spawn(f"part{part}", args.bench or args.picket, "bench", "--addr", f"{self.neighbour}:{NODE_PORT}",
                       "--seed", args.at, "--part", f"{part}/{ZONES * len(args.generators)}", "--own-cell", "--unmetered",
                       "--read-from", "near", "--zone", f"zone{zone}", "--start-file", args.logs / f"part{part}.start",
                       "--out", args.logs / f"part{part}.json", *shlex.split(args.bench_flags))
            watch.background(self.note_loaded, f"part{part}")

    def note_loaded(self, name: str) -> None:
        while not (self.args.logs / f"{name}.start").exists():
            time.sleep(0.2)
        self.record.add("loaded", name=name)


def start(args: argparse.Namespace) -> None:
    machine = Machine(args)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        machine.run()
    except KeyboardInterrupt:
        for child in machine.children:
            child.kill()


def wait(args: argparse.Namespace) -> None:
    deadline = time.time() + args.seconds
    while True:
        seen = events(args.logs)
        reached = {event["name"] for event in seen if event["kind"] in (args.until, "exit")}
        if len(reached) == ZONES or time.time() > deadline:
            break
        time.sleep(1)
    failed = [event["name"] for event in seen if event["kind"] == "exit" and event["status"]]
    print(f"{len(reached)} of {ZONES}", *(f"{name} failed" for name in failed))
    sys.exit(len(reached) < ZONES or bool(failed))


def peak(args: argparse.Namespace) -> None:
    if args.at < time.time() + 1:
        sys.exit("--at has gone by")
    loaded = list(args.logs.glob("part*.start"))
    for file in loaded:
        file.write_text(str(args.at))
    if len(loaded) < ZONES:
        sys.exit(f"only {len(loaded)} of {ZONES} parts have loaded; the others will miss the peak")


def signal_manager(logs: Path, action: str) -> None:
    """Cells load at different speeds, so managers with a majority would move chains to the slowest, and later back."""
    os.kill(spawned(logs, "manager")["pid"], signal.SIGSTOP if action == "pause" else signal.SIGCONT)
    watch.Record(logs / "record.jsonl").add(action)


def managers(args: argparse.Namespace) -> None:
    signal_manager(args.logs, args.action)


def pack(args: argparse.Namespace) -> None:
    """Leaves out a part's histograms for each chain, which are most of its size."""
    for file in args.logs.glob("part*.json"):
        file.with_suffix(".result").write_text(json.dumps(json.loads(file.read_text()) | {"chains": []}))
    with lzma.open(args.to, "w", preset=3) as packed, tarfile.open(fileobj=packed, mode="w") as archive:
        for file in sorted(args.logs.iterdir()):
            if not file.match("part*.json"):
                archive.add(file, file.name)


def stop(args: argparse.Namespace) -> None:
    for event in events(args.logs):
        if event["kind"] in ("machine", "faults"):
            os.kill(event["pid"], signal.SIGTERM)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--logs", type=Path, required=True, help="a new folder for this machine's record, best in memory")
    commands = parser.add_subparsers(required=True)

    def command(run: Any, about: str) -> Any:
        sub = commands.add_parser(run.__name__, help=about, description=about)
        sub.set_defaults(run=run)
        return sub.add_argument

    flag = command(start, "on every machine, in the background: the bare tests, the start and the loading")
    flag("--host", required=True, help="this machine, whose role is the list that names it")
    for role in ("managers", "nodes", "generators"):
        flag(f"--{role}", type=lambda hosts: hosts.split(","), required=True, metavar="HOST,...")
    flag("--observer", metavar="HOST", help="one more machine, which faults.py needs")
    flag("--at", type=int, required=True, help="when to begin, in Unix seconds; it is also the seed")
    flag("--folder", type=Path, required=True, help="a new folder for the data")
    flag("--picket", required=True, help="the program to measure")
    flag("--bench", help="another build of it, to make the load")
    flag("--listen", default="0.0.0.0")
    for program in ("init", "node", "bench"):
        flag(f"--{program}-flags", default="", metavar="FLAGS", help=f"more flags for picket {program}")
    flag("--pause-managers", action="store_true", help="pause all but the first once the chains are open, until `managers resume`")
    flag("--interface", default="eth0", help="the network interface whose traffic is counted")
    flag("--tunnel", default="", metavar="PROCESS", help="a process that carries the packets; its CPU time counts as sending")
    flag("--step", type=float, default=10, help="seconds for each bare test")
    flag("--bare-mib", type=int, default=2048, help="the most that the bare test of the disk writes")
    flag("--profile-every", type=float, default=600, help="seconds between a node's profiles")
    flag = command(managers, "on a majority of the managers, but not the first: freeze membership for the loading, or end that")
    flag("action", choices=("pause", "resume"))
    flag = command(wait, "on generators: wait until every part has loaded, or has checked its players and ended")
    flag("until", choices=("loaded", "exit"))
    flag("--seconds", type=float, default=3600, help="give up after this long")
    flag = command(peak, "on generators, once all have loaded: set the start of the warm-up")
    flag("--at", type=int, required=True, help="in Unix seconds")
    flag = command(pack, "on every machine, at any time: put the record so far into one file for report.py")
    flag("--to", type=Path, required=True, metavar="FILE.tar.xz")
    command(stop, "kill this machine's processes; their data stays")
    args = parser.parse_args()
    args.run(args)


if __name__ == "__main__":
    main()
