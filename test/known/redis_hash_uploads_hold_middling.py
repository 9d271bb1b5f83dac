"""A node has 3,000 idle connections, and 1,500 more that each upload hashes of 500 short fields and then a long one (1 MB), at 250 KB a second. Another client's SET of 20 KB waits.
With few connections, only requests of over 64 KiB wait their turn for memory. The control has no idle connections."""
from lib import *
import resource, threading
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def story():
    with Cluster(nodes=1, chains=1, init=["--replicas=1"]) as c:
        dial = lambda: socket.create_connection(("127.0.0.1", c.ports["n1"]))
        idle = [dial() for _ in range(0 if CONTROL else 3000)]
        save = memoryview(encode("HSET", "save", *(w for i in range(500) for w in (i, "s" * 30)), "last", "s" * 1_000_000))
        sent = {dial(): 0 for _ in range(1500)}
        for s in sent:
            s.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 32768)

        def upload():
            while True:
                for s, at in sent.items():
                    with contextlib.suppress(OSError):
                        sent[s] = (at + s.send(save[at:at + 25_000], socket.MSG_DONTWAIT)) % len(save)
                time.sleep(0.1)

        threading.Thread(target=upload, daemon=True).start()
        time.sleep(3)
        took = []
        for _ in range(2):
            began = now()
            try:
                assert c.conn("n1", 20).ask("SET", "profile", "p" * 20_000) == "OK"
            except TimeoutError:
                return "a SET of 20 KB has no reply after 20 s"
            took.append(round(now() - began, 2))
        say(took, "s;", c.log("n1").count("cut off"), "clients cut off")
        if max(took) > 3:
            return f"a SET of 20 KB took {took} s"


run(story)
