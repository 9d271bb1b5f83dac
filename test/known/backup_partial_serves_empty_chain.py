"""A backup with --partial lacks a chain, and is restored with --partial. That chain serves as an empty one: a wallet reads as
nil, and the repeat of a purchase with a receipt's ID takes a second crown from a chain that was restored whole. (--control: no chain is down.)
"""
from lib import *
from backup_common import *


def story():
    with tempfile.TemporaryDirectory() as root:
        folder = root + "/backup"
        with Cluster(nodes=10, chains=2) as c:
            ann, drop = f"{{{c.keys[0]}}}", f"{{{c.keys[1]}}}"
            claim = ("TRANSFER", ann, "receipt-1", 4, "GIVE", drop + ":stock", ann + ":crowns", 1)
            assert insist(c, "n1", "SET", drop + ":stock", 10) == "OK" and insist(c, "n1", *claim) == "DONE"
            if not CONTROL:
                lose(c, 0)
            say(*c.picket("backup", folder, "--partial"))
        with Cluster(nodes=5, chains=2) as c:
            code, said = c.picket("restore", folder, "--partial")
            say(f"exit code {code}\n" + brief(said))
            crowns, repeat = insist(c, "n1", "GET", ann + ":crowns", seconds=2), insist(c, "n1", *claim, seconds=2)
            stock = insist(c, "n1", "GET", drop + ":stock")
            say("crowns:", crowns, "; the repeat:", repeat, "; stock:", stock)
            if stock != "9":
                return f"the crown reads as {crowns}, and one request ID has taken two from the stock, which is {stock} of 10"


run(story)
