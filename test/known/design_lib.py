"""What the design_ scripts share."""
import contextlib, json, subprocess, time
from lib import ENV, PICKET, slot, until


def key_in(first, last):
    """A wallet whose slot is in the range."""
    return next(k for k in (f"{{p{i}}}:coins" for i in range(10**6)) if first <= slot(k) <= last)


def status(c):
    """Cluster.status, also while the command exits with 3 or 4."""
    for _ in range(50):
        with contextlib.suppress(ValueError):
            return json.loads(c.picket("status", "--json")[1])
        time.sleep(0.2)
    raise RuntimeError("no status")


def reshape(c, chains):
    c.must("settings", f"--chains={chains}")
    c.must("status", "--wait=90s")


def lose_and_restore(c, id, backup):
    """Takes every disk of one chain, and brings the chain back as docs/backup.md says."""
    doomed = next(ch for ch in status(c)["chains"] if ch["id"] == id)["members"]
    c.stop(*doomed)
    c.wipe(*doomed)
    c.start(*doomed)
    until("just that chain to be lost", lambda: all(ch.get("lost") if ch["id"] == id else ch["writable"] for ch in status(c)["chains"]))
    c.must("restore", backup, f"--chain={id}")
    c.must("status", "--wait=90s")


def count_up(c, key, times):
    """Each increment is an entry of the key's chain. Returns the last reply."""
    with contextlib.closing(c.conn("n1", 30)) as conn:
        replies = conn.many([("INCR", key)] * times)
    assert all(isinstance(r, int) for r in replies), replies[-1]
    return replies[-1]


def feed_command(c, *flags, node="n1"):
    return [PICKET, "feed", f"--addr=127.0.0.1:{c.ports[node]}", *flags]


def feed_once(c, *flags, seconds=20):
    """Runs `picket feed --once`. Returns its exit code (None if it had to be stopped), its lines and its errors."""
    process = subprocess.Popen(feed_command(c, "--once", *flags), env=ENV, text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    try:
        out, errors = process.communicate(timeout=seconds)
        code = process.returncode
    except subprocess.TimeoutExpired:
        process.kill()
        (out, errors), code = process.communicate(), None
    return code, [json.loads(line) for line in out.splitlines()], errors.strip()


def values(lines, key):
    """What the lines set a key to, in order."""
    return [change[2] for line in lines for change in line["changes"] if change[:2] == ["SET", key]]
