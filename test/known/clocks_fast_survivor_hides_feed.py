"""One node's clock is two days ahead. After a power cut it is the chain's only survivor. Until other nodes join, it tells a reader
that was a minute behind that it has fallen off. In the control that clock is right."""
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
    with Cluster(3, 1, init=["--replicas=3"]) as c:
        cursor = c.ask("n1", "PICKET", "FEED", 0, "NEWEST")[0]
        assert insist(c, "n1", "SET", "wallet", 100) == "OK"
        c.stop("n1", "n2", "n3")
        c.start("n1")
        skew(c.running["n1"].pid, 0 if CONTROL else 2 * 86400)
        time.sleep(3)
        c.must("node", "lost", "n2")
        c.must("node", "lost", "n3")
        assert insist(c, "n1", "SET", "wallet", 90) == "OK"
        if str(page := insist(c, "n1", "PICKET", "FEED", 0, cursor)).startswith("FELLOFF"):
            return f"a reader misses a purchase of the last minute: {page}"


run(story)
