"""In a large chain, the number of pages of a SCAN tells a tenant how many keys the others have.

Promise (docs/security.md): SCAN shows "only the keys that the user may read", and DBSIZE needs the right to read every key.
Steps: title1 has 100,000 keys. title2, which has none, follows SCAN's cursor to its end, and counts 10,000 keys for each page.
--control: title1 has 1,000 keys.
"""
from lib import CONTROL, run
from tenants_lib import TenantCluster

KEYS = 1000 if CONTROL else 100_000


def story():
    with TenantCluster({"title1": "~t1:* +@all", "title2": "~t2:* +@all -@dangerous"}, chains=1) as c:
        one, two = c.conn("n1", 30, user="title1"), c.conn("n2", 30, user="title2")
        for batch in range(KEYS // 1000):
            assert one.ask("MSET", *(word for i in range(1000) for word in (f"t1:{{{batch}}}:{i}", 1))) == "OK"
        pages, cursor = 0, None
        while cursor != "0":
            cursor, names = two.ask("PICKET", "SCAN", cursor or 0)
            assert not names
            pages += 1
        if abs(pages * 10_000 - KEYS) <= KEYS // 10:
            return f"a tenant kept to ~t2:* learned that the others have about {pages * 10_000} keys"


run(story)
