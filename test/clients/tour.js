// Tours the masters with node-redis's own scan. Past half of the keys, it names the last master and waits for a line.
// It then prints how many keys it has met in all, or "error".
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { createCluster } from "redis";

const [address, count] = process.argv.slice(2);
const store = await createCluster({ rootNodes: [{ url: `redis://${address}` }], defaults: { socket: { connectTimeout: 60000 } } })
  .on("error", () => {})
  .connect();
const met = new Set();
let cursor = "0";

async function page() {
  const reply = await store.scan(cursor, { COUNT: 5 });
  reply.keys.forEach((key) => met.add(key));
  cursor = reply.cursor;
}

while (met.size <= count / 2) {
  try {
    await page();
  } catch {
    met.clear();
    cursor = "0";
    await sleep(100);
  }
}
console.log(store.masters.at(-1).address);
await once(process.stdin, "data");
for (let i = 0; i < count; i++) {
  // Other work has the library fetch a new map.
  await Promise.race([store.set(`key${i}`, "1").catch(() => {}), sleep(20)]);
}
try {
  while (cursor !== "0") await page();
  console.log(met.size);
} catch {
  console.log("error");
}
process.exit();
