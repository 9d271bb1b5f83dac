"""A chain has had no write for longer than the feed's retention. Its only survivor restarts with a clock that is two days behind, and takes a purchase.
Once new members have set the time right, a reader that was level gets FELLOFF, and never sees that purchase. In the control that clock is right."""
from lib import *
from known_common import *
import ctypes, struct


def skew(pid, seconds):
    """Sets one process's time of day wrong. Its program is unchanged: its own view of the kernel's vDSO adds the offset (x86-64)."""
    def vdso(pid):
        return next([int(x, 16) for x in l.split()[0].split("-")] for l in open(f"/proc/{pid}/maps") if "[vdso]" in l)
    entry = ctypes.cast(ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"], ctypes.c_void_p).value - vdso("self")[0]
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
    with Cluster(3, 1, init=["--replicas=3"], flags=lambda name: ["--feed-retention=30s"]) as c:
        assert insist(c, "n1", "SET", "wallet", 100) == "OK"
        cursor = c.ask("n1", "PICKET", "FEED", 0, "NEWEST")[0]
        time.sleep(30)
        c.stop("n1", "n2", "n3")
        c.start("n1")
        skew(c.running["n1"].pid, 0 if CONTROL else -2 * 86400)
        time.sleep(3)
        c.must("node", "lost", "n2")
        c.must("node", "lost", "n3")
        assert insist(c, "n1", "SET", "wallet", 90) == "OK"
        bought = now()
        c.start("n4", "n5")
        settle(c)
        for _ in range(3):  # A page may end at a view's marker.
            page = insist(c, "n1", "PICKET", "FEED", 0, cursor)
            assert now() - bought < 25, "the purchase has expired meanwhile"
            if str(page).startswith("FELLOFF"):
                return f"a level reader misses a purchase that is {now() - bought:.0f} s old: {page}"
            cursor = page[0]


run(story)
