"""A user may read every key's feed, but no hash. A REQUIRE is refused for a field that was written before the user's cursor.
Promise: docs/commands.md, TXN: the feed's outcomes leave the key and value out unless the user may send every read. --control does not ask for RAW."""
from lib import CONTROL, run
from tenants_lib import TenantCluster

SECRET = "alice@example.test"


def story():
    with TenantCluster({"clerk": "%R~* +picket|feed +@connection"}, chains=1) as c:
        shop, clerk = c.conn("n1"), c.conn("n2", user="clerk")
        assert shop.ask("HSET", "{p:7}:profile", "email", SECRET) == 1
        assert "NOPERM" in str(clerk.ask("HGET", "{p:7}:profile", "email"))
        cursor = clerk.ask("PICKET", "FEED", 0, "NEWEST")[0]
        shop.ask("TXN", "{p:7}", "order-1", 6, "REQUIRE", "EQ", "x", "HGET", "{p:7}:profile", "email", 2, "INCR", "{p:7}:gems")
        page = repr(clerk.ask("PICKET", "FEED", 0, cursor, *([] if CONTROL else ["RAW"])))
        assert "REFUSED" in page
        if SECRET in page:
            return f"the feed showed {SECRET} to a user whose HGET gets NOPERM"


run(story)
