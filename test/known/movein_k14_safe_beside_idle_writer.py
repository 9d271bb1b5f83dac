"""Promise (docs/import.md, Cutting over): the import "exits with 0 if switching is still safe".
The manual admits this case, and tells the operator to take the writers' rights away first.

Steps: a shop server that has been writing is overlooked. It keeps its connection and its rights, and is idle for a few
seconds. The operator waits for `safe to switch`, and interrupts the import. The server then makes a sale.

Expected: no `safe` while a client that has written is connected and may write.
What comes: `safe to switch`, exit code 0, and Picket lacks the sale that Redis acknowledged.
--control: the operator runs `ACL SETUSER shop -@write` first, so the sale is refused."""
from lib import CONTROL, Conn, run, say
from movein_lib import Import, Server, in_picket, small_cluster


def story():
    with small_cluster() as c, Server(22900) as redis:
        redis.ask("ACL", "SETUSER", "shop", "on", ">secret", "~*", "+@all")
        shop = Conn(redis.port)
        shop.ask("AUTH", "shop", "secret")
        with Import(c, redis, "--follow") as follower:
            follower.must_say("following")
            shop.ask("SET", "wallet", 100)
            if CONTROL:
                redis.ask("ACL", "SETUSER", "shop", "-@write")
            follower.says("safe to switch")
            code = follower.interrupt()
        say("the sale:", sale := shop.ask("INCRBY", "wallet", 500))
        if code == 0 and sale == 600 and in_picket(c, ["wallet"]) != ["600"]:
            return f"exit code 0, but Redis's wallet is 600 and Picket's is {in_picket(c, ['wallet'])[0]}"


run(story)
