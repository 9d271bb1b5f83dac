"""A cluster with a users file, as docs/run/security.md sets one up, for the tenants_* scripts. Each user's password is its name."""
import os, signal, subprocess
from lib import Cluster, Conn, ENV, until


class TenantCluster(Cluster):
    """users maps a name to its rules, or to read-write or read-only. The user `root` may do everything."""

    def __init__(self, users, nodes=3, chains=2, init=("--replicas=3",), **more):
        self.users, self.lines = {"root": "read-write", **users}, {}
        super().__init__(nodes, chains, init, flags=lambda name: ["--users", self.path("users")], **more)

    def write_users(self):
        def line(user):
            name, rules = user
            how = [rules] if rules.startswith("read-") else ["--rules=" + rules]
            if user not in self.lines:
                self.lines[user] = subprocess.run([self.binary, "user", name, *how, "--password-stdin"], env=ENV, input=name,
                                                  text=True, check=True, capture_output=True).stdout
            return self.lines[user]
        with open(self.path("users.new"), "w") as f:
            f.write("".join(map(line, self.users.items())))
        os.rename(self.path("users.new"), self.path("users"))

    def start(self, *names):
        if not self.lines:
            self.write_users()
        super().start(*names)

    def change_users(self, **users):
        """None removes a user. It returns once every node has logged the reload."""
        self.users = {name: rules for name, rules in {**self.users, **users}.items() if rules}
        self.write_users()
        before = {n: self.log(n).count("reloaded the users") for n in self.nodes()}
        self.send(signal.SIGHUP, *before)
        until("the reload", lambda: all(self.log(n).count("reloaded the users") > count for n, count in before.items()), 20)

    def conn(self, node, timeout=10, user="root"):
        conn = Conn(self.ports[node], timeout)
        if user and (reply := conn.ask("AUTH", user, user)) != "OK":
            raise OSError(f"AUTH: {reply}")
        return conn
