// Plays a day in the shop, with twelve new players. Kill a node meanwhile, and it prints the same.
//
//     npm run build && node day.js [HOST:PORT]
import { setTimeout as sleep } from "node:timers/promises";
import { Store, newId } from "@tallow-arcade/picket";
import { Cluster } from "ioredis";
import { Shop } from "./shop.js";

const players = 12;

async function atOnce(what: string, count: number, call: (i: number) => Promise<boolean | number>): Promise<void> {
  const results = await Promise.all(Array.from({ length: count }, (_, i) => call(i)));
  console.log(`${what}: ${results.reduce((sum: number, result) => sum + Number(result), 0)} of ${count}`);
}

async function play(shop: Shop): Promise<void> {
  const day = newId().slice(-8);
  const [hat, lot, soon] = [`hat-${day}`, `crown-${day}`, Math.floor(Date.now() / 1000) + 2];
  const player = (i: number) => `${day}-${i % players}`;

  await atOnce("large receipts paid", players, (i) => shop.credit(`${day}-large-${i}`, player(i), 1000));
  await atOnce("small receipts paid", players, (i) => shop.credit(`${day}-small-${i}`, player(i), 200));
  await atOnce("paid again to another player", players, (i) => shop.credit(`${day}-small-${i}`, player(i + 1), 200));
  await atOnce("refunds, of four receipts asked for twice", 8, (i) => shop.refund(`${day}-small-${i % 4}`, `ticket-${i}`));

  await shop.openDrop(hat, 20);
  await atOnce("hats sold, of 20 at two each", 3 * players, (i) => shop.claim(`hat-${i}`, player(i), hat, 100, 2));

  await atOnce("gifts sent", players, (i) => shop.sendGift(`${day}-gift-${i}`, player(i), player(i + 1), 50, soon));
  await atOnce("gifts opened", players / 2, (i) => shop.openGifts(player(2 * i)));
  await shop.sendGift(`${day}-patient`, player(0), player(1), 5, soon + 3600);
  await atOnce("bids made", players, (i) => shop.bid(`${day}-bid-${i}`, player(i), lot, 10 + i, soon));
  await atOnce("crowns sold", 1, () => shop.closeAuction(lot));
  await atOnce("crowns sold again", 1, () => shop.closeAuction(lot));

  await atOnce("refunds of spent coins", 1, () => shop.refund(`${day}-large-3`, "ticket"));
  await atOnce("chargebacks of spent coins", 2, (i) => shop.chargeBack(`${day}-large-${i}`));
  await atOnce("chargebacks of refunded receipts", 2, (i) => shop.chargeBack(`${day}-small-${i}`));

  while (Date.now() <= soon * 1000) await sleep(100);
  console.log(`gifts and bids given back: ${await shop.sweep()}`);
  for (let run = 0; run < 2; run++) console.log(`players with the grant: ${await shop.grantToAll(day, 25)}`);
}

const nodes = process.argv.slice(2);
const cluster = new Cluster(nodes.length > 0 ? nodes : ["127.0.0.1:7000"], { keyPrefix: "game:", slotsRefreshInterval: 10_000 });
cluster.on("error", () => {}); // Each call reports its own.
await play(new Shop(new Store(cluster, { patienceMs: 90_000 })));
process.exit(); // After a failover, ioredis may connect again despite disconnect(), and keep the process alive.
