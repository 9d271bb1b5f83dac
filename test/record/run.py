"""Runs a cluster under recorded load and faults, and checks the record. See README.md."""
import json, os, signal, subprocess, sys, tempfile

HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(1, os.path.join(HERE, "..", "known"))
from lib import ENV, MANAGERS, PICKET, Cluster, now, run, say
from tenants_lib import TenantCluster
from faults import CHAINS, NODES, OUT, SECONDS, SEED, TLS, events, nap, note, opt, rnd, tally
from receipts import Receipts
from sickness import Sickness
from tools import Tools

FAULTS = opt("FAULTS", "kill kill4 term pause stutter cut cut cut resets disk disk manager moment moment drain blackout").split()
GEN = opt("GEN", "").split() + (["-wrong-clocks"] if "clocks" in FAULTS else [])


def flags(name):
    """Each node is a machine of its own, so that its clock has a vote."""
    return [f"--machine=box-{name}", *opt("FLAGS", "").split()]


class WithUsers(TenantCluster):
    def start(self, *names):
        self.flags = lambda name: ["--users", self.path("users"), *flags(name)]
        super().start(*names)


def cluster(binary):
    settings = dict(nodes=NODES, chains=CHAINS, init=opt("INIT", "--node-wait=3s").split(), binary=binary)
    if "-users" not in GEN:
        return Cluster(flags=flags, **settings)
    ENV["PICKET_USER"] = ENV["PICKET_PASSWORD"] = "root"
    return WithUsers({"tenant": "~{w1* +@all +scan +randomkey +picket|scan", "reader": "read-only"}, **settings)


def wrap_likewise(program: str, wrapper: str) -> str:
    with open(wrapper) as model, open(copy := wrapper + "-old", "w") as file:
        file.write(model.read().replace(PICKET, program))
    os.chmod(copy, 0o755)
    return copy


def story():
    os.makedirs(OUT)  # An earlier run's files would be checked as this one's.
    program = opt("RECORD", "") or os.path.join(OUT, "record")
    if not opt("RECORD", ""):
        subprocess.run(["go", "build", "-o", program, "."], cwd=HERE, check=True)
    os.environ["KEEP_LOGS"], record, broken = OUT, os.path.join(OUT, "record.gob"), []
    say("seed", SEED)
    wrapper = os.path.abspath(os.path.join(OUT, "picket"))
    with open(wrapper, "w") as file:  # Each start is on a machine with a steady clock of its own, which may just have booted.
        file.write(f'#!/bin/bash\nup=$(cut -d. -f1 /proc/uptime); by=$((RANDOM % 2 ? RANDOM * 30 : 1 - up))\nexec unshare -T --boottime $by {PICKET} "$@"\n')
    if TLS:
        certs = os.path.abspath(tempfile.mkdtemp(dir=OUT))
        for words in (["ca", "ca"], ["server", "--ca=ca", "--out=server", "127.0.0.1"], ["admin", "--ca=ca", "--out=admin", "op"]):
            subprocess.run([PICKET, "certs", *words], cwd=certs, check=True, stdout=subprocess.DEVNULL)
        os.environ["CA"], ENV["PICKET_CERTS"] = certs + "/ca/ca.crt", certs + "/admin"
        with open(wrapper, "w") as file:
            file.write(f'#!/bin/bash\n[[ "$*" == *--listen* ]] && export PICKET_CERTS={certs}/server\nexec {PICKET} "$@"\n')
    if opt("REGIONS", 0):
        with open(wrapper, "w") as file:
            file.write(f'#!/bin/bash\n[[ "$*" =~ --name\\ .([0-9]+) ]] && set -- "$@" --region r$((BASH_REMATCH[1] % 3))\nexec {PICKET} "$@"\n')
    os.chmod(wrapper, 0o755)
    new, old = PICKET, opt("OLD", "")
    if TLS or opt("UPTIMES", 0) or opt("REGIONS", 0):
        new, old = wrapper, old and wrap_likewise(old, wrapper)
    with cluster(old or new) as c:
        f = Sickness(c)
        f.settled = tools = False
        if opt("EXT4", ""):
            c.stop(*f.all, *MANAGERS)
            for n in f.all + MANAGERS:
                f.mount(n)
            c.start(*MANAGERS, *f.all)
            nap(2)
            c.must("status", "--wait=60s")
        ports = ",".join(str(c.ports[n]) for n in f.all)
        gen = subprocess.Popen([program, "gen", record, "-ports", ports, "-chains", str(CHAINS),
                                "-seconds", str(SECONDS + 200), *GEN], stdout=subprocess.PIPE, text=True)
        try:
            gen.stdout.readline()
            note("loaded")
            tools = opt("TOOLS", 0) and Tools(c)
            if old:
                f.upgrade(old, new)
            receipts = opt("RECEIPTS", 0) and Receipts(c)
            end = now() + SECONDS
            while now() < end:
                if rnd.random() < opt("RESHARD", .7):
                    f.reshard()
                fault = rnd.choice(FAULTS)
                tally[fault] += 1
                tally["faults begun during a move"] += bool(c.status().get("moves"))
                getattr(f, fault)()
                if dead := c.died():
                    broken.append(f"{dead} died")
                    note("DIED", *dead)
                    say(*(c.log(n)[-3000:] for n in dead))
                    for n in dead:
                        c.running.pop(n)
                        c.start(n)
                f.settle(25) if rnd.random() < opt("CALM", .3) else f.a_while()
            if not f.settle(60):
                broken.append("not whole a minute after the last fault: " + c.problems())
            code, said = c.picket("status", "--wait=60s")
            note("moves ended" if code == 0 else "ODD: a minute after the last fault: " + said[:1500])
            if code:
                broken.append("status has problems a minute after the last fault: " + c.problems()[:600])
            f.count_in_logs()
            print("FAULTS", json.dumps(tally))
            broken += receipts.finish() if receipts else []
            gen.send_signal(signal.SIGUSR1)
            if (said := gen.communicate(timeout=200)[0]) or gen.returncode:
                broken.append(f"the recorder exited with {gen.returncode}: {said}")
            broken += tools.finish() if tools else []
            code, said = c.picket("verify")
            broken += [f"{n} panicked" for n in c.running if "\ngoroutine " in c.log(n) or "DATA RACE" in c.log(n)]
            if code or c.died():
                broken.append(f"verify: {said[-500:]} died: {c.died()}")
            if tools and opt("RESTORE", 0):
                again = [program, "repeat", os.path.join(OUT, "repeats-chain.gob"), "-ports", ports, *GEN]
                try:
                    tools.restore(lambda: subprocess.run(again, check=True, timeout=120))
                except (RuntimeError, TimeoutError, subprocess.SubprocessError) as error:
                    broken.append(f"a restore failed: {error}")
        finally:
            for job in [gen] + (tools.jobs if tools else []):
                job.kill()
            with open(os.path.join(OUT, "events.txt"), "w") as file:
                file.writelines(f"{t:.3f} {what}\n" for t, what in events)
    done = subprocess.run([program, "check", record, *GEN], text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    if done.returncode not in (0, 1):
        raise RuntimeError("the checker failed: " + done.stdout[-3000:])
    zero, gaps = float(done.stdout.split()[3]), {}
    for line in done.stdout.splitlines():
        if line.startswith("GAP"):
            _, what, _, chain, a, b = line.split()
            gaps.setdefault((round(float(a)), round(float(b)), what), []).append(chain)
        else:
            print(line)
    for t, what in sorted([(t - zero, what) for t, what in events] + [(a, f"      no {what} until {b}: chains {','.join(v)}") for (a, b, what), v in gaps.items()]):
        print(f"AT {t:7.2f} {what}")
    if done.returncode:
        broken.append(done.stdout.splitlines()[-1])
    return "; ".join(broken) or None


run(story)
