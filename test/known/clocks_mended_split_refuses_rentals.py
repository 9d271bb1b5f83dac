"""Two clocks of five are two days ahead. While a right node is down, one of the two is restarted, and takes the wrong side. Both clocks are
then set right, and the fifth node returns. Rentals should sell at once. --control: it is not restarted."""
from lib import *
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
    with Cluster(5, 10) as c:
        ahead, keys = 2 * 86400, [f"rental:{i}" for i in range(100)]
        time.sleep(2)
        assert c.conn("n3").many([("SET", k, "kart", "EX", 86400) for k in keys]) == ["OK"] * 100
        lost = lambda: c.conn("n3").many([("GET", k) for k in keys]).count(None)
        refused = lambda: sum(r != "OK" for r in c.each_chain("n3", "SET", "v", "EX", 600))
        def members(n):
            until(f"{n} members", lambda: (chains := c.status()["chains"]) and all(len(ch["members"]) == n and ch["writable"] for ch in chains))
        skew(c.running["n1"].pid, ahead), skew(c.running["n2"].pid, ahead)
        c.stop("n5")
        members(4)
        if not CONTROL:
            c.stop("n1")
            members(3)
            c.cut([("n1", "n4")])  # This only decides whom it hears first.
            c.start("n1"), time.sleep(.005), skew(c.running["n1"].pid, ahead)
            time.sleep(6)
            c.cut()
            members(4)
        time.sleep(30)
        say("two against two:", lost(), "lost;", refused(), "of 10 chains refuse rentals")
        for n in "n1", "n2":
            skew(c.running[n].pid, 0)
        c.start("n5")
        members(5)
        took = until("rentals to sell", lambda: not refused(), 80)
        if took > 10:
            return f"with every clock right, rentals were refused for {took:.0f} s, and {lost()} are lost"


run(story)
