"""OUTCOME and the feed show the value that a refusal found to a user who may not read it.

Promise (docs/commands.md, TXN): a refusal leaves out the key and the value for a user who may not read them.
Steps: `clerk` may use OUTCOME and the feed, but no command that reads a hash. A hash is written before the clerk's feed cursor.
The shop's REQUIRE on it is then refused.
Expected: the clerk sees the refusal without the value. Comes: both OUTCOME and the feed give it the value.
--control has the shop's REQUIRE hold, so that there is no refusal.
"""
from lib import CONTROL, run, say
from tenants_lib import TenantCluster

SECRET = "alice@example.test"


def story():
    with TenantCluster({"shop": "~t1:* +@all", "clerk": "%R~t1:* +outcome +picket|feed +@connection"}, chains=1) as c:
        shop, clerk = c.conn("n1", user="shop"), c.conn("n2", user="clerk")
        assert shop.ask("HSET", "t1:{p:7}:profile", "email", SECRET) == 1
        assert "NOPERM" in str(clerk.ask("HGET", "t1:{p:7}:profile", "email"))
        cursor = clerk.ask("PICKET", "FEED", 0, "NEWEST")[0]
        say("shop:", shop.ask("TXN", "t1:{p:7}", "order-1", 6, "REQUIRE", "NE" if CONTROL else "EQ", "x", "HGET", "t1:{p:7}:profile", "email",
                              2, "INCR", "t1:{p:7}:gems"))
        seen = {"OUTCOME": clerk.ask("OUTCOME", "t1:{p:7}", "order-1"), "the feed": clerk.ask("PICKET", "FEED", 0, cursor)}
        say("clerk:", seen)
        if shown := [way for way, reply in seen.items() if SECRET in repr(reply)]:
            return f"{' and '.join(shown)} showed {SECRET} to a user whose HGET gets NOPERM"


run(story)
