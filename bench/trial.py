"""Throw-away: runs one slot of a list of trials of the schedule, two clusters at a time."""
import contextlib, glob, io, os, re, subprocess, sys, time
from pathlib import Path
sys.dont_write_bytecode = True
from rig import *
import report
HERE = Path(__file__).resolve().parent.parent
LOADS = dict(peak={}, K=dict(rate=100000, lanes=0, clients=1000), heavy=dict(reads_per_write=2, rate=150000),
    s35=dict(rate=35000, lanes=64, clients=0), s100=dict(rate=100000, lanes=64, clients=0), s300=dict(rate=300000, lanes=64, clients=0),
    reads=dict(rate=None, reads_per_write=1e9, in_flight=16384), writes=dict(rate=None, reads_per_write=0, save_bytes=0, in_flight=16384),
    few=dict(rate=None, in_flight=32), some=dict(rate=None, in_flight=1000), lone=dict(players=1000, rate=None, reads_per_write=0, save_bytes=0, in_flight=1))
def sleeps(p):
    t = 0
    for f in glob.glob(f'/proc/{p}/task/*/status'):
        with contextlib.suppress(OSError):
            t += int([l for l in open(f) if l.startswith('voluntary')][0].split()[1])
    return t
def one(load):
    if setting('ROUND_TRIP'): enter_own_network()
    with Cluster('x') as c:
        c.start(cache='1GiB')
        b = c.bench(**dict(players=10000, save_bytes=256, rate=625000, warmup='2s', duration='3s') | LOADS[load])
        n = c.nodes[1]
        def s(): return [time.time(), 0 if c.tls else n.metric('reads_awaited_total'), sleeps(n.pid)]
        b.await_second(1); a = s(); b.await_second(3); z = s()
        r = b.result(); o = io.StringIO()
        with contextlib.redirect_stdout(o): report.summary('', c, r)
        o = o.getvalue()
        print(re.sub(r'reads |writes | ms|/CPU s|/[\d.]+/[\d.]+(?= ms)', '', re.search(r'\d+/s.*?writes \S+ ms', o)[0]), 'ok' if r['ledger']['correct'] and 'errors {}' in o else 'BAD',
              'aw %d sl %d' % tuple((y - x) / (z[0] - a[0]) for x, y in zip(a[1:], z[1:])))
def lane(jobs, cores, host, tmp):
    for job in jobs:
        load, *words = job.split()
        env = os.environ | dict(HOST=host, TMPDIR=tmp) | dict(w.split('=') for w in words if '=' in w)
        if 'old' in words: env['SERVER'] = str(HERE.parent / 'start/bin/picket')
        argv = [HERE / 'bench/measure', 'hot-key'] if load == 'hot' else [sys.executable, __file__, load]
        try:
            out = subprocess.run(['taskset', '-c', cores, *argv], env=env | dict(SHAPES='4x128', ROUNDS='2'), capture_output=True, text=True, timeout=40)
            print(job + ':', (out.stdout + out.stderr).strip()[-200:][:130], flush=True)
        except subprocess.TimeoutExpired:
            print(job, 'timed out', flush=True)
A = ['peak', 'peak XBEAT=1.7ms', 'peak XGRACE=0s', 'peak XBEAT=1.5ms XROUND=6ms', 'peak XATONCE=1s', 'peak XROUND=3.75ms', 'peak XLEAD=0s', 'peak XBEAT=1ms']
R = 'peak ROUND_TRIP=1ms'
B = [f'{x}{y}' for x in ['s35', 's100', 's300', 's100 GOMAXPROCS=2'] for y in ('', ' XNOCO=1s')] + [
    'K old', 'K XNOCO=1s', 'heavy old', 'heavy', R + ' old', R, R + ' XATONCE=1s', 'some old', 'some', 'few XNOCO=1s', 'few old', 'reads old', 'reads XNOCO=1s',
    'hot ROUND_TRIP=1ms old', 'hot ROUND_TRIP=1ms', 'peak TLS=1']
if sys.argv[1] == 'slot':
    count = Path('/tmp/slot'); i = len(count.read_text()) if count.exists() else 0; count.write_text('x' * (i + 1))
    import threading
    t = threading.Thread(target=lane, args=(B[4 * i:4 * i + 4], '16-31', '127.0.0.164', '/dev/shm')); t.start()
    jobs = A[i % 2::2]; lane(jobs[i // 2:] + jobs[:i // 2], '0-15', '127.0.0.163', '/tmp'); t.join()
    lane(['lone' if i % 2 else 'lone old'], '0-31', '127.0.0.163', '/tmp')
else:
    one(sys.argv[1])
