"""Limit (docs/use/multi.md): phpredis's cluster client sends a WATCH to another node if the slot's master is down, and the EXEC to that master.
Steps: a RedisCluster has its map. The wallet's head is killed. The client watches and reads a wallet of 1,000. The node comes back,
another client spends 300, and the first sends MULTI, SET 900 and EXEC.
Expected: the EXEC is aborted. Comes: the wallet has 900.
--control kills no node. It needs Debian's php-cli and php-redis."""
import shutil
import subprocess

from lib import CONTROL, Cluster, run, say, until

PROGRAM = r"""
$store = new RedisCluster(null, [$argv[1]], 5, 5);
set_error_handler(fn() => true);
echo "connected\n";
fgets(STDIN);
$store->watch($argv[2]);
echo $coins = $store->get($argv[2]), "\n";
fgets(STDIN);
echo json_encode($store->multi()->set($argv[2], $coins - 100)->exec());
"""


def story():
    assert shutil.which("php"), "php is not installed"
    with Cluster(3, 3, init=["--replicas=3"]) as c:
        wallet, (head, other, _) = c.keys[0], c.members(0)
        assert c.ask(other, "SET", wallet, 1000) == "OK"
        shop = subprocess.Popen(["php", "-r", PROGRAM, f"127.0.0.1:{c.ports[other]}", wallet], text=True, bufsize=1,
                                stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        try:
            assert shop.stdout.readline() == "connected\n"
            if not CONTROL:
                c.stop(head)
                until("another head", lambda: c.members(0)[0] != head)
            shop.stdin.write("\n")
            assert shop.stdout.readline() == "1000\n"
            if not CONTROL:
                c.start(head)
                c.must("status", "--wait=60s")
            assert c.ask(other, "DECRBY", wallet, 300) == 700
            say("the EXEC gives", shop.communicate("\n", timeout=30)[0])
        finally:
            shop.kill()
        if (coins := c.ask(other, "GET", wallet)) != "700":
            return f"the wallet has {coins}, so a purchase of 300 was overwritten"


run(story)
