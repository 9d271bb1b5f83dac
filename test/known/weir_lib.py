"""A Redis Cluster for the scripts of the import, made by redis-cli as an operator would."""
import contextlib, subprocess
from lib import slot, until
from movein_lib import VALKEY, Server, pipelined


class Shards(contextlib.ExitStack):
    """Three masters, each with a replica."""

    def __init__(self):
        super().__init__()
        self.all = []
        for _ in range(6):
            self.add()
        self.cli("create", *(f"127.0.0.1:{s.port}" for s in self.all), "--cluster-replicas", 1, "--cluster-yes")
        self.settle()

    def add(self):
        port = 22900 + 4 * len(self.all)
        self.all.append(self.enter_context(Server(port, "--cluster-enabled", "yes", "--cluster-port", port + 1, "--cluster-node-timeout", 2000,
                                                  "--repl-ping-replica-period", 1, program=VALKEY)))
        return self.all[-1]

    def cli(self, *words):
        ran = subprocess.run(["redis-cli", "--cluster", *map(str, words)], check=False, capture_output=True, text=True)
        assert ran.returncode == 0, ran.stdout + ran.stderr
        return ran.stdout

    def live(self):
        return [s for s in self.all if s.process.poll() is None]

    def settle(self):
        until("the replicas", lambda: all("cluster_state:ok" in s.ask("CLUSTER", "INFO") and all(len(r) >= 4 for r in s.ask("CLUSTER", "SLOTS")) for s in self.live()))

    def holders(self, key):
        """The master of a key, and then its replicas."""
        found = next(r for r in self.live()[0].ask("CLUSTER", "SLOTS") if r[0] <= slot(key) <= r[1])
        return [next(s for s in self.all if s.port == node[1]) for node in found[2:]]

    def add_master(self):
        new = self.add()
        new.ask("CLUSTER", "MEET", "127.0.0.1", self.all[0].port, self.all[0].port + 1)
        name = new.ask("CLUSTER", "MYID")
        until("the new master", lambda: "cluster_state:ok" in new.ask("CLUSTER", "INFO") and all(name in s.ask("CLUSTER", "NODES") for s in self.live()))
        return new

    def wallets(self, tag, count=100):
        keys = [f"{{{tag}}}wallet:{i}" for i in range(count)]
        assert set(pipelined(self.holders(keys[0])[0].conn, [("SET", key, 100) for key in keys])) == {"OK"}
        return keys
