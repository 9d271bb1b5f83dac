"""An erased player's values can still be read in SLOWLOG, even after a purge.

Promise (docs/erasing.md): the data has gone from "every read, export and reply" when TAGERASE is acknowledged.
Steps: one member pauses for 0.2 s while the player's e-mail address is written. The player is erased, and the cluster purged.
Expected: no reply has the address. Comes: SLOWLOG GET shows it, to a read-only user too.
--control pauses nobody, and empties the slow log before the erasure.
"""
import signal, time
from lib import CONTROL, encode, parse, run, say
from tenants_lib import TenantCluster

SECRET = "alice@example.test"


def story():
    with TenantCluster({"support": "read-only"}, chains=1) as c:
        head, _, tail = c.members(0)
        shop = c.conn(head)
        if not CONTROL:
            c.send(signal.SIGSTOP, tail)
        shop.s.sendall(encode("SET", "{p:7}:email", SECRET))
        time.sleep(0.2)
        c.send(signal.SIGCONT, tail)
        assert parse(shop.f) == "OK"
        if CONTROL:
            assert shop.ask("SLOWLOG", "RESET") == "OK"
        assert shop.ask("TAGERASE", "{p:7}") == [1, 0]
        say("purge:", c.picket("purge", timeout=60))
        log = c.conn(head, user="support").ask("SLOWLOG", "GET", -1)
        say("SLOWLOG GET:", log)
        if SECRET in repr(log):
            return f"SLOWLOG GET shows {SECRET} after the player's erasure and a purge"


run(story)
