"""A tenant's feed has no TAGERASE for a player whose keys have gone. One with over 2,000 orders does show. Control: few orders, and keys that stay."""
import time
from lib import CONTROL, run
from tenants_lib import TenantCluster


def story():
    users = {"analyst": "%R~t1:* +@read +@connection +cluster", "shop": "~t1:* +txn +transfer +@read +@connection +cluster"}  # the manual's
    with TenantCluster(users, chains=1) as c:
        root, shop, analyst = c.conn("n1"), c.conn("n2", user="shop"), c.conn("n3", user="analyst")
        shop.many([("TXN", "t1:{regular}:w", f"order-{i}", 2, "INCR", "t1:{regular}:w") for i in range(100 if CONTROL else 2100)])
        shop.ask("TXN", "t1:{guest}:mail", "o1", 5, "SET", "t1:{guest}:mail", "guest@example.test", "PX", 10**6 if CONTROL else 100)
        time.sleep(1)
        for tag in ("{regular}", "{guest}"):
            while root.ask("TAGERASE", tag)[1]:
                pass

        def erasures(conn):
            cursor, behind, tags = "OLDEST", 1, []
            while behind:
                cursor, entries, behind = conn.ask("PICKET", "FEED", 0, cursor)
                tags += [change[1] for entry in entries for change in entry[3] if change[0] == "TAGERASE"]
            return tags
        assert len(erasures(root)) == 2
        if len(told := erasures(analyst)) != 2:
            return f"the analyst has read both players' data, and is told of the erasures {told}"


run(story)
