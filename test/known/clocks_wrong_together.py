"""Every node's time of day jumps two days ahead, and stays there for longer than the right time had held. The chains doubt it only for
that long, and then delete rentals that have a day to run. In the control the clocks are set right again after three seconds."""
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
        keys = [f"rental:{i}" for i in range(100)]
        assert c.conn("n4").many([("SET", k, "kart", "EX", 86400) for k in keys]) == ["OK"] * len(keys)
        time.sleep(8)
        for seconds, lasts in (2 * 86400, 3 if CONTROL else 20), (0, 2):
            for n in range(1, 6):
                skew(c.running[f"n{n}"].pid, seconds)
            time.sleep(lasts)
        if lost := c.conn("n4").many([("GET", k) for k in keys]).count(None):
            return f"{lost} of {len(keys)} rentals with a day left are gone"


run(story)
