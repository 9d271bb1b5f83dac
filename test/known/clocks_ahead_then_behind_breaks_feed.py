"""The clocks are ahead for one write. Then the nodes restart with clocks that are two days behind, and a few seconds later those are set right.
A reader must get every purchase, from its cursor and from OLDEST. In the control the clocks are right."""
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
        def buy(item):
            assert insist(c, "n1", "SET", "bought", item) == "OK"
        def read(at):
            seen = ""
            for _ in range(20):
                page = insist(c, "n1", "PICKET", "FEED", 0, at)
                seen += str(page)
                if isinstance(page, Exception) or at == page[0]:
                    return [word for word in ("sword", "shield", "helmet", "FELLOFF") if word in seen]
                at = page[0]
        cursor = c.ask("n1", "PICKET", "FEED", 0, "NEWEST")[0]
        buy("sword"); time.sleep(5)
        for to in 3600, 0:
            for n in c.nodes(): skew(c.running[n].pid, to)
            time.sleep(2); buy("x")
        c.stop("n1", "n2", "n3", how=signal.SIGINT)
        for n in "n1", "n2", "n3":
            c.start(n)
            skew(c.running[n].pid, 0 if CONTROL else -2 * 86400)
        buy("shield")
        time.sleep(3)
        for n in c.nodes():
            skew(c.running[n].pid, 0)
        time.sleep(10)
        buy("helmet")
        got = read(cursor), read("OLDEST")
        say(got)
        if any(items != ["sword", "shield", "helmet"] for items in got):
            return f"of three purchases of the last minute, a reader gets {got[0]} from its cursor, and {got[1]} from OLDEST"


run(story)
