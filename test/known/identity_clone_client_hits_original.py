"""A test cluster is started from disk images, with the managers and one node. Its managers keep their addresses, which in its network lead to
the copies, but the original's nodes can be reached from there. The original's nodes have lost touch with their own managers, and so let the copy in.
A client of the copy deletes a key of the original. In the control the original's managers run on."""
from lib import *


def story():
    with Cluster(chains=5) as original:
        chain = next(i for i in range(5) if original.members(i)[0] != "n1")
        key = original.keys[chain]
        until("a write", lambda: original.ask("n1", "SET", key, "sword") == "OK")
        copy = Cluster.__new__(Cluster)
        copy.dir, copy.running, copy.flags, copy.binary = tempfile.mkdtemp(), {}, original.flags, PICKET
        copy.ports = {name: copy.new_port() for name in (*MANAGERS, "n1")}
        with copy:
            original.send(signal.SIGSTOP, *copy.ports)
            for name in copy.ports:
                subprocess.run(["cp", "-a", "--sparse=always", original.path(name), copy.path(name)], check=True)
            original.send(signal.SIGCONT, *copy.ports)
            original.must("status", "--wait=60s")

            if not CONTROL:
                original.stop(*MANAGERS)

            # The copy's processes are told from the original's by their groups.
            groups = ", ".join(map(str, copy.ports.values()))
            rules = "".join(f"meta skgid {{ {groups} }} tcp dport {original.ports[m] + i} dnat to 127.0.0.1:{copy.ports[m] + i}\n"
                            for m in MANAGERS for i in range(4))
            subprocess.run(["nft", "-f", "-"], text=True, check=True,
                           input="table ip copy {\nchain o { type nat hook output priority -100;\n" + rules + "}\n}\n")
            addrs = {m: f"127.0.0.1:{original.ports[m]}" for m in MANAGERS}
            for name, port in copy.ports.items():
                role = (["manager", "--peers", ",".join(f"{m}={addr}" for m, addr in addrs.items())] if name in MANAGERS else
                        ["node", "--managers", ",".join(addrs.values()), "--cache=64MiB"])
                with open(copy.path(name + ".log"), "a") as log:
                    copy.running[name] = subprocess.Popen([PICKET, *role, "--name", name, "--dir", copy.path(name), "--listen", f"127.0.0.1:{port}"],
                                                          stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=ENV, group=port)
            until("the copy's map", lambda: isinstance(copy.ask("n1", "CLUSTER", "SLOTS"), list), 30)
            time.sleep(2)
            say("the copy's own node answers", copy.ask("n1", "DEL", key))
            for first, last, (_, port, *_), *_ in copy.ask("n1", "CLUSTER", "SLOTS"):
                if first <= slot(key) <= last:
                    say(f"the copy sends its client to port {port}, which answers {Conn(port).ask('DEL', key)}")
        if original.ask("n1", "GET", key) is None:
            return f"a client that was given only the copy's node has deleted {key} in the original"


run(story)
