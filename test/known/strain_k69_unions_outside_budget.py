"""Promise (docs/commands.md, Connections; docs/deploy.md): 680 MiB for all requests and replies, and a node takes
its --cache and at most about 1 GB more.
Steps: 200 clients ask for a ZUNION of 73,000 members with scores (--pick: an SRANDMEMBER), several times over, and read at 300 KB a second.
Expected: the node's live heap, as its admin port gives it after a collection, stays under 680 MiB.
What comes: each of up to 157 streams keeps its result, over 5 MB, and claims 260 KiB. Only the number of streams bounds it.
--control asks for the same members by ZRANGE (or SMEMBERS), whose reply is as long."""
import contextlib, re, socket, sys, time
from lib import CONTROL, Cluster, encode, run, say
from strain_lib import background, resident
import http.client

READERS, MEMBERS, LIMIT_MB, PICK = 200, 73000, 680, "--pick" in sys.argv


def story():
    with Cluster(nodes=1, chains=2, init=["--replicas=1"]) as c:
        w = c.conn("n1", 60)
        for i in range(0, MEMBERS, 1000):
            names = [f"player:{j:018}" for j in range(i, i + 1000)]
            assert w.ask(*(("SADD", "top", *names) if PICK else ("ZADD", "top", *(x for j, n in enumerate(names) for x in ((i + j) / 7, n))))) == 1000
        words = {(0, 0): ("ZUNION", 1, "top", "WITHSCORES"), (0, 1): ("ZRANGE", "top", 0, -1, "WITHSCORES"),
                 (1, 0): ("SRANDMEMBER", "top", MEMBERS), (1, 1): ("SMEMBERS", "top")}[PICK, CONTROL]
        assert len(w.ask(*words)) >= MEMBERS
        readers, peak = [], 0

        def live_heap():
            admin = http.client.HTTPConnection("127.0.0.1", c.ports["n1"] + 3, timeout=30)
            admin.request("GET", "/debug/pprof/heap?gc=1&debug=1")
            lives.append(int(re.search(rb"# HeapAlloc = (\d+)", admin.getresponse().read())[1]) >> 20)

        lives = []
        for _ in range(READERS):
            readers.append(s := socket.socket())
            s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
            s.connect(("127.0.0.1", c.ports["n1"]))
            s.sendall(encode(*words) * 8)
            s.setblocking(False)
        for tick in range(300):
            time.sleep(0.1)
            for s in readers:
                with contextlib.suppress(OSError):
                    s.recv(30000)
            peak = max(peak, resident(c, "n1"))
            if tick % 50 == 39:
                background(live_heap)
                say(resident(c, "n1"), "MB;", c.log("n1").count("cut off a client"), "clients cut off")
        say("peak", peak, "MB; live heap", lives)
        return max(lives) > LIMIT_MB and f"a node with a cache of 64 MiB kept {max(lives)} MiB alive, and took {peak}, beside {READERS} slow readers of {words[0]}"


run(story)
