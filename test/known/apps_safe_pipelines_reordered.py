"""Pipelines that docs/use/pipelines.md calls safe run out of order with no fault. Each sends SET k 5, an increment and GET k, 100 times.

Control: no reads from replicas, and ioredis's other spelling of the same TXN."""
import json, os, subprocess
from lib import CONTROL, Cluster, run
from callers_lib import SRC, build
from redis.cluster import RedisCluster

GO = r'''package main

import (
	"context"
	"fmt"
	"os"

	"github.com/redis/rueidis"
)

func main() {
	o := rueidis.ClientOption{InitAddress: os.Args[1:2], DisableRetry: true}
	if os.Args[2] == "False" {
		o.EnableReplicaAZInfo, o.ReadNodeSelector = true, rueidis.AZAffinityReplicasAndPrimaryNodeSelector("n2")
		o.SendToReplicas = func(c rueidis.Completed) bool { return c.IsReadOnly() }
	}
	r, err := rueidis.NewClient(o)
	if err != nil {
		panic(err)
	}
	wrong := 0
	for i := range 100 {
		k := fmt.Sprint("go", i)
		got := r.DoMulti(context.Background(), r.B().Set().Key(k).Value("5").Build(), r.B().Incr().Key(k).Build(), r.B().Get().Key(k).Build())
		if v, err := got[2].ToString(); err != nil && !rueidis.IsRedisNil(err) {
			panic(err)
		} else if v != "6" {
			wrong++
		}
	}
	fmt.Println(wrong)
}
'''
JS = r'''
import { Cluster } from "ioredis";
const wrong = {};
for (const auto of [false, true]) {
  const c = new Cluster([{ host: "127.0.0.1", port: Number(process.argv[1]) }], { enableAutoPipelining: auto });
  const fcall = auto != (process.argv[2] == "True"), name = `ioredis ${fcall ? "fcall txn" : "call TXN"}${auto ? " enableAutoPipelining" : ""}`;
  await c.ping();
  wrong[name] = wrong[name + ", final value"] = 0;
  for (let i = 0; i < 100; i++) {
    const k = `js${auto}${i}`, words = [k, "id", 2, "INCR", k];
    const got = await Promise.all([c.set(k, 5), fcall ? c.fcall("txn", 1, ...words) : c.call("TXN", ...words), c.get(k)]);
    wrong[name] += got[2] != "6";
    wrong[name + ", final value"] += (await c.get(k)) != "6";
  }
}
console.log(JSON.stringify(wrong));
process.exit();
'''


def story():
    with Cluster(5, 8, flags=lambda name: ["--zone=" + name]) as c:
        port = c.ports["n1"]
        wrong = json.loads(subprocess.check_output(["node", "--input-type=module", "-e", JS, str(port), str(CONTROL)],
                                                   cwd=os.environ.get("NODE_DIR", SRC + "/test/clients")))
        wrong["rueidis DoMulti"] = int(subprocess.check_output([build(c, GO), f"127.0.0.1:{port}", str(CONTROL)]))
        r = RedisCluster("127.0.0.1", port, read_from_replicas=not CONTROL)
        wrong["redis-py pipeline"] = sum(r.pipeline().set(f"py{i}", 5).incr(f"py{i}").get(f"py{i}").execute()[2] != b"6" for i in range(100))
        if wrong := {name: count for name, count in wrong.items() if count}:
            return f"wrong, of 100: {wrong}"


run(story)
