"""Promise (docs/multi.md): any write to a watched key aborts the EXEC, and so does a new head. Only ioredis is named as unable to hold a WATCH.
Steps: 12 valkey-glide cluster clients, each with one caller as its manual asks, add a coin to one of six wallets: WATCH, GET, and a SET in an atomic batch.
Each node in turn gets SIGTERM, and is started again.
Expected: no two confirmed transactions have read the same balance. Comes: some have, so coins are lost.
--control stops no node. PICKET_SRC names the checkout."""
import signal, subprocess, time
from lib import CONTROL, Cluster, run, say
from callers_lib import SRC

PROGRAM = r'''
import { GlideClusterClient, ClusterBatch, Logger } from "@valkey/valkey-glide";
import { once } from "node:events";
Logger.init("off");
const [port, ...wallets] = process.argv.slice(1), read = new Set(), nap = (ms) => new Promise((done) => setTimeout(done, ms));
let stop = false, confirmed = 0, lost = 0;
async function caller() {
  const store = await GlideClusterClient.createClient({ addresses: [{ host: "127.0.0.1", port: Number(port) }], requestTimeout: 4000 });
  for (let i = 0; i < 100000 && !stop; i++) {
    const wallet = wallets[Math.floor(Math.random() * wallets.length)];
    try {
      await store.watch([wallet]);
      const coins = Number(await store.get(wallet));
      await nap(Math.random() * 40);
      if (await store.exec(new ClusterBatch(true).set(wallet, String(coins + 1)), true) === null) continue;
      confirmed++;
      lost += read.has(wallet + " " + coins);
      read.add(wallet + " " + coins);
    } catch {
      await store.unwatch().catch(() => {});
    }
  }
}
const callers = Array.from({ length: 12 }, caller);
await once(process.stdin, "data");
stop = true;
await Promise.all(callers);
console.log(lost, "of", confirmed, "confirmed coins were lost");
process.exit();
'''


def story():
    with Cluster(5, 6, init=["--replicas=3"]) as c:
        p = subprocess.Popen(["node", "--input-type=module", "-e", PROGRAM, str(c.ports["n1"]), *c.keys], text=True,
                             stdin=subprocess.PIPE, stdout=subprocess.PIPE, cwd=SRC + "/test/clients")
        try:
            for node in ["n2", "n3", "n4", "n5", "n1"] * 2:
                time.sleep(2)
                if not CONTROL:
                    c.stop(node, how=signal.SIGTERM)
                    c.start(node)
                    c.must("status", "--wait=60s")
            say(said := p.communicate("\n", timeout=30)[0].strip())
        finally:
            p.kill()
        return int(said.split()[0]) and said


run(story)
