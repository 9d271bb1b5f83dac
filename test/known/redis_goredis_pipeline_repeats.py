"""go-redis sends a whole pipeline again if the first reply is UNAVAILABLE with a reason. Picket leaves the reason out if a plain write may be behind it.
Here a proxy holds the pipeline up just after its first command, so Picket cannot know, and the write behind it is applied more than once.
In the control the proxy holds nothing up."""
from lib import *

PROGRAM = '''package main
import ("bytes"; "context"; "fmt"; "net"; "os"; "time"; "github.com/redis/go-redis/v9")
type proxy struct{ net.Conn }
func (p proxy) Write(b []byte) (int, error) {
	if i := bytes.LastIndex(b, []byte("*3\\r\\n$6\\r\\nincrby")); i > 0 && os.Args[1] == "part" {
		p.Conn.Write(b[:i])
		time.Sleep(2 * time.Second)
		n, err := p.Conn.Write(b[i:])
		return i + n, err
	}
	return p.Conn.Write(b)
}
func main() {
	dial := func(_ context.Context, network, addr string) (net.Conn, error) { c, err := net.Dial(network, addr); return proxy{c}, err }
	pipe := redis.NewClient(&redis.Options{Addr: os.Args[2], Dialer: dial, DisableIdentity: true}).Pipeline()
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
        keys = [f"{{{c.keys[chain]}}}:wallet" for chain in (short, whole)]
        say(subprocess.check_output([c.path("program"), "whole" if CONTROL else "part", f"127.0.0.1:{c.ports[head]}", *keys], text=True, timeout=60))
        if (wallet := c.ask(head, "GET", keys[1])) != "100":
            return f"one INCRBY of 100 on a whole chain left {wallet}"


run(story)
