"""The clocks step back, which the chains doubt. 64 transfers ask for a pass that is about to run out. Each takes its coins and then stays pending, and so does a later
gift between two other players, which sees no deadline. Both chains take writes all the while. In the control the pass has no deadline."""
from lib import *
from known_common import *
import ctypes, struct


def skew(pid, seconds):
    """Sets one process's time of day wrong. Its program is unchanged: its own view of the kernel's vDSO adds the offset (x86-64)."""
    def vdso(pid):
        return next([int(x, 16) for x in l.split()[0].split("-")] for l in open(f"/proc/{pid}/maps") if "[vdso]" in l)
    entry = ctypes.cast(ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"], ctypes.c_void_p).value - vdso("self")[0]
    until("the program to be loaded", lambda: "[vdso]" in open(f"/proc/{pid}/maps").read())
    lo, hi = vdso(pid)
    os.kill(pid, signal.SIGSTOP)
    time.sleep(.01)
    with open(f"/proc/{pid}/mem", "r+b", 0) as mem:  # clock_gettime by system call; if CLOCK_REALTIME, add the seconds
        mem.seek(hi - 32)
        mem.write(b"\xb8\xe4\0\0\0\x0f\x05\x85\xff\x75\x0d\x48\xb9" + struct.pack("<q", seconds) + b"\x48\x01\x0e\xc3")
        mem.seek(lo + entry)
        mem.write(b"\xe9" + struct.pack("<i", hi - 32 - (lo + entry + 5)))
    os.kill(pid, signal.SIGCONT)


def story():
    with Cluster(3, 2, init=["--replicas=3"]) as c:
        a, b = ("{%s}" % k for k in c.keys)
        for words in ("SET", a + "coins", 1000), ("SET", a + "friend", 1000):
            assert insist(c, "n1", *words) == "OK"
        time.sleep(30)  # A jump is doubted for as long as the old time had held, up to an hour.
        assert insist(c, "n1", "SET", b + "pass", 1, *([] if CONTROL else ["EX", 5])) == "OK"
        for n in c.nodes():
            skew(c.running[n].pid, -3600)
        until("the doubt", lambda: "UNAVAILABLE" in str(c.ask("n1", "SET", b + "probe", 1, "EX", 60)), 5)
        replies = [c.ask("n1", "TRANSFER", a, f"buy-{i}", "NOWAIT", 5, "REQUIRE", "EQ", 1, "EXISTS", b + "pass", 4, "GIVE", a + "coins", b + "till", 1) for i in range(64)]
        say(set(map(str, replies)), "| gift:", c.ask("n1", "TRANSFER", a, "gift", "NOWAIT", 4, "GIVE", a + "friend", b + "friend", 10))
        time.sleep(18)
        gift = c.ask("n1", "OUTCOME", a, "gift")
        say("gift:", gift, "| balances:", c.ask("n1", "GET", a + "friend"), c.ask("n1", "GET", b + "friend"), "| writes:", c.each_chain("n1", "SET", 1))
        if gift != "DONE":
            return f"a gift that sees no deadline is {gift} after 18 s, though both chains take writes"


run(story)
