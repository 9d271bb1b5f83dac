// Buys an item exactly once.
//
//     npm run build && node buy.js HOST PORT PLAYER ORDER ITEM PRICE [SECONDS]
import { IDReused, PicketError, Refused, Store, type Reply } from "@tallow-arcade/picket";
import { Cluster } from "ioredis";
import { playerTag } from "./shop.js";

/** Returns the coins that the order left. Its number is the ID, so another process can retry it, even at another price. */
async function buy(store: Store, player: string, order: string, item: string, price: string): Promise<Reply> {
  const [tag, id] = [playerTag(player), `order:${order}`];
  const replies = await store.txn(tag, id, [
    ["SPEND", `${tag}:wallet`, price], // Unlike DECRBY, it takes only a price above 0.
    ["HINCRBY", `${tag}:inventory`, item, 1],
    ["XADD", `${tag}:ledger`, "*", "coins", `-${price}`, "for", "purchase", "order", order, "item", item],
  ]).catch((error: unknown) => {
    // The order had another price. It may be paid, so a new ID could charge twice. With no firstApplied, it may be another player's.
    if (error instanceof IDReused && error.firstApplied !== undefined) return store.outcome(tag, id);
    throw error;
  });
  return replies[replies.length - 3]; // The order's first attempt may have had conditions before these steps.
}

const [host, port, player, order, item, price, patience = "30"] = process.argv.slice(2);
if (price === undefined) {
  console.error("usage: node buy.js HOST PORT PLAYER ORDER ITEM PRICE [SECONDS]");
  process.exit(2);
}
// The price stays text, and stringNumbers keeps replies exact, since a number is exact only up to 2^53.
const cluster = new Cluster([{ host, port: Number(port) }], { redisOptions: { stringNumbers: true } });
cluster.on("error", () => {}); // Each call reports its own.
try {
  console.log(`bought; ${await buy(new Store(cluster, { patienceMs: Number(patience) * 1000 }), player, order, item, price)} coins left`);
} catch (error) {
  if (!(error instanceof PicketError)) throw error;
  if (!(error instanceof Refused)) {
    console.error(String(error));
    process.exit(1);
  }
  console.log("not enough coins");
}
process.exit(); // After a failover, ioredis may connect again despite disconnect(), and keep the process alive.
