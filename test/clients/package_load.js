// package_load.js NODES TAG...: a loop for each tag buys and gives until stdin ends, and prints what became of each request.
import { setTimeout as sleep } from "node:timers/promises";
import { InDoubt, Store, Unavailable, newId } from "@tallow-arcade/picket";
import { Cluster } from "ioredis";

const [nodes, ...tags] = process.argv.slice(2);
const cluster = new Cluster(nodes.split(",")).on("error", () => {});
const [hasty, patient] = [1000, 100_000].map((patienceMs) => new Store(cluster, { patienceMs }));
process.stdin.resume();

async function send(store, tag, kind, id) {
  if (kind === "bought") await store.txn(tag, id, [["SPEND", `${tag}:wallet`, 3], ["INCR", `${tag}:swords`]]);
  else await store.transfer(tag, id, [["GIVE", `${tag}:wallet`, `{bank}:${tag}`, 2]]);
  console.log(tag, kind);
}

await Promise.all(tags.map(async (tag) => {
  const doubts = [];
  while (!process.stdin.readableEnded) {
    for (const kind of ["bought", "gave"]) {
      const id = newId();
      await send(hasty, tag, kind, id).catch((error) => {
        // An unavailable one is never sent again, so the goods show if it was applied after all.
        if (error instanceof Unavailable) console.log(tag, "unavailable");
        else if (error instanceof InDoubt) doubts.push([kind, id]);
        else throw error;
      });
    }
    await sleep(5);
  }
  for (const doubt of doubts) await send(patient, tag, ...doubt);
}));
process.stdout.write("", () => process.exit());
