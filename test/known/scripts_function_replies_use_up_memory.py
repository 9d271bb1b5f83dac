"""A function's large reply is outside the node's budget for replies, so slow readers use up its memory.

Promise (docs/commands.md, Connections; docs/deploy.md): all requests and replies together take at most 680 MiB, and a node uses its
--cache and at most about 1 GB more.
Steps: 300 connections each call a read-only function that returns a player's eight saves of 1 MB, and read 0.5 MB a second.
Expected: the node stays within its 64 MiB of cache and 1 GB. Comes: it takes about 1,440 MiB. With EVAL_RO it takes 590.
--control sends the same code with EVAL_RO.
"""
import contextlib, socket, time
from lib import CONTROL, Cluster, encode, now, run, say

BODY = "return redis.call('MGET', unpack(%s))"
LIBRARY = "#!lua name=saves\nredis.register_function{function_name='saves', flags={'no-writes'}, callback=function(keys) %s end}" % (BODY % "keys")
ALLOWED = 64 + 1000  # MiB


def story():
    with Cluster(3, 2, init=["--replicas=3"]) as c:
        def peak():
            with open(f"/proc/{c.running['n1'].pid}/status") as f:
                return next(int(line.split()[1]) >> 10 for line in f if line.startswith("VmHWM"))

        keys = [f"{{p:42}}:save:{i}" for i in range(8)]
        assert all(c.ask("n1", "SET", key, "x" * 1040000) == "OK" for key in keys)
        assert c.ask("n1", "FUNCTION", "LOAD", LIBRARY) == "saves"
        request = encode(*(("EVAL_RO", BODY % "KEYS") if CONTROL else ("FCALL_RO", "saves")), len(keys), *keys)
        say("before:", peak(), "MiB")
        readers = []
        for _ in range(300):
            readers.append(s := socket.socket())
            s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 256 << 10)
            s.connect(("127.0.0.1", c.ports["n1"]))
            s.sendall(request)
            s.setblocking(False)
        end = now() + 20
        while now() < end and peak() < 2500:  # That spares the machine.
            for s in readers:
                with contextlib.suppress(OSError):
                    s.recv(128 << 10)
            time.sleep(0.25)
        say(len(readers), "slow readers:", peak(), "MiB")
        if peak() > ALLOWED:
            return f"{len(readers)} slow readers took a node with a cache of 64 MiB to {peak()} MiB"


run(story)
