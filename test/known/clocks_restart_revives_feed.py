"""The clocks are ahead for a moment, and one write is made. They are set right. Later a player is written and erased. Once --feed-retention has
passed, the feed must never show that player again. The nodes are restarted in turn after that write's date. In the control they are not. (Retention 10 s stands for 24 h.)"""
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
    with Cluster(3, 1, init=["--replicas=3"], flags=lambda name: ["--feed-retention=10s"]) as c:
        def clocks(seconds):
            for n in c.nodes():
                skew(c.running[n].pid, seconds)
            time.sleep(2)
        def shown():
            found = []
            for start in (cursor, "OLDEST"):
                at = start
                for _ in range(20):
                    page = insist(c, "n1", "PICKET", "FEED", 0, at)
                    if isinstance(page, Exception):
                        break
                    if "ann@example" in str(page):
                        found.append(start)
                    if at == page[0]:
                        break
                    at = page[0]
            return found
        assert insist(c, "n1", "SET", "wallet", 100) == "OK"
        time.sleep(12)
        clocks(35)
        assert insist(c, "n1", "SET", "wallet", 90) == "OK"
        clocks(0)
        time.sleep(2)
        cursor = c.ask("n1", "PICKET", "FEED", 0, "NEWEST")[0]
        assert insist(c, "n1", "SET", "{ann}:mail", "ann@example") == "OK"
        say("erase:", insist(c, "n1", "TAGERASE", "{ann}"))
        erased, late, restart = now(), [], not CONTROL
        assert shown()
        while now() < erased + 45:
            if restart and now() > erased + 33:  # The date of that one write has come.
                restart = False
                for n in "n1", "n2", "n3":
                    c.stop(n)
                    c.start(n)
                    until("the chain", c.whole)
            insist(c, "n1", "INCR", "ticks")
            if (where := shown()) and now() > erased + 12:
                late.append((round(now() - erased), where))
            time.sleep(1)
        if late:
            ages = [[age for age, where in late if start in where] for start in (cursor, "OLDEST")]
            return f"with a retention of 10 s, the feed shows an erased player at these ages from a cursor: {ages[0]}, and from OLDEST: {ages[1]}"


run(story)
