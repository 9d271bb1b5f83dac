"""Every node stops, and starts again with its time of day two days ahead. That looks just like two days of outage, so rentals that have
a day to run are deleted (an assumption of docs/promises.md). In the control the nodes keep running while their clocks jump."""
from lib import *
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
    with Cluster(5, 10) as c:
        keys = [f"rental:{i}" for i in range(100)]
        assert c.conn("n4").many([("SET", k, "kart", "EX", 86400) for k in keys]) == ["OK"] * len(keys)
        time.sleep(8)
        nodes = c.nodes()
        if not CONTROL:
            c.stop(*nodes)
        for n in nodes:
            if not CONTROL:
                c.start(n), time.sleep(.005)
            skew(c.running[n].pid, 2 * 86400)
        time.sleep(20)
        for n in nodes:
            skew(c.running[n].pid, 0)
        time.sleep(2)
        if lost := c.conn("n4").many([("GET", k) for k in keys]).count(None):
            return f"{lost} of {len(keys)} rentals with a day left are gone"


run(story)
