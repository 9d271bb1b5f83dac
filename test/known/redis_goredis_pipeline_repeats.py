"""go-redis sends a whole pipeline again if the first reply is TRYAGAIN. Picket spares it that reply only if it has named itself.
With DisableIdentity it has not, so a write to a whole chain, behind one to a chain that refuses writes, is applied four times.
The control puts the refused write second."""
from lib import *

PROGRAM = '''package main
import ("context"; "fmt"; "os"; "github.com/redis/go-redis/v9")
func main() {
	var r redis.Cmdable = redis.NewClient(&redis.Options{Addr: os.Args[2], DisableIdentity: true})
	if os.Args[1] == "cluster" {
		r = redis.NewClusterClient(&redis.ClusterOptions{Addrs: os.Args[2:3], DisableIdentity: true})
	}
	pipe := r.Pipeline()
	for _, key := range os.Args[3:] {
		pipe.IncrBy(context.Background(), key, 100)
	}
	replies, _ := pipe.Exec(context.Background())
	fmt.Print(replies)
}'''


def story():
    with Cluster(nodes=8, chains=32) as c:
        with open(c.path("main.go"), "w") as f:
            f.write(PROGRAM)
        subprocess.run(["go", "build", "-o", c.path("program"), c.path("main.go")], cwd=os.environ.get("PICKET_SRC", "."), check=True)
        members = [chain["members"] for chain in c.status()["chains"]]
        short, whole, victim = next((i, j, n) for i, a in enumerate(members) for j, b in enumerate(members) for n in a if a[0] == b[0] and n not in b)
        head = members[whole][0]
        c.stop("m1", "m2")
        time.sleep(3)
        c.stop(victim)
        time.sleep(3)
        broken = []
        for mode in "plain", "cluster":
            keys = [f"{{{c.keys[chain]}}}:{mode}" for chain in (short, whole)]
            said = subprocess.check_output([c.path("program"), mode, f"127.0.0.1:{c.ports[head]}", *(keys[::-1] if CONTROL else keys)], text=True, timeout=60)
            wallet = c.ask(head, "GET", keys[1])
            say(mode, said, "-> the wallet has", wallet)
            if wallet != "100":
                broken.append(f"{mode} client: one INCRBY of 100 on a whole chain left {wallet}")
        return "; ".join(broken)


run(story)
