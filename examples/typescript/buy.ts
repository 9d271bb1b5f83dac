// Buys an item exactly once, with ioredis.
//
//     npm install && npx tsc && node buy.js HOST PORT PLAYER ORDER ITEM PRICE [SECONDS]
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster } from "ioredis";

type Step = (string | number)[];

/** A step was refused, and nothing was applied. The same ID will always get this answer. */
class Refused extends Error {}

/** The TXN may or may not have been applied. Commit it again later, with the same ID. */
class InDoubt extends Error {}

/** The ID has been used, and its player erased since. The text says whether it was applied. */
class Erased extends Error {}

/** While no node can be reached, ioredis keeps a command queued, and its commandTimeout does not run. */
function within<T>(deadline: number, reply: Promise<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    const timer = setTimeout(() => reject(new Error("no reply")), deadline - performance.now());
    reply.then(resolve, reject).finally(() => clearTimeout(timer));
  });
}

/** Applies the steps together, unless the ID has been used, and returns the replies of its first use. */
async function commit(store: Cluster, key: string, id: string, steps: Step[], patienceMs: number): Promise<unknown[]> {
  let command = "TXN";
  let words = steps.flatMap((step) => [step.length, ...step]);
  const deadline = performance.now() + patienceMs;
  for (;;) {
    try {
      // Every attempt has the same ID. That alone makes a retry safe.
      const replies = await within(deadline, store.call(command, key, id, ...words));
      if (!Array.isArray(replies)) break;
      return replies;
    } catch (error) {
      const { name, message } = error as Error;
      // Any other kind of error is the library's own, such as a broken connection.
      if (name === "ReplyError" && !/^(UNAVAILABLE|INDOUBT|MOVED|CLUSTERDOWN|NOSPACE|ERR max number of clients) /.test(message)) {
        if (message.startsWith("REFUSED")) throw new Refused(message);
        // If it speaks of another hash tag, OUTCOME may tell of another player.
        if (message.startsWith("IDREUSED") && !message.includes("another hash tag")) {
          // An earlier attempt had other steps, such as another price. It may have paid, so a new ID could charge twice.
          [command, words] = ["OUTCOME", []];
          continue;
        }
        if (message.startsWith("IDERASED")) throw new Erased(message);
        if (message.startsWith("IDEXPIRED")) throw new InDoubt(message);
        throw error; // The request is wrong, and will stay so.
      }
      // Even after UNAVAILABLE it is in doubt, since an earlier attempt may have got through.
      if (performance.now() > deadline) throw new InDoubt(message);
    }
    await sleep(50 + 200 * Math.random());
  }
  throw new Error(`${id} was not used by a TXN of ${key}`);
}

/** Returns the coins that the order left. Its number is the ID, so another process can retry it, even at another price. */
async function buy(store: Cluster, player: string, order: string, item: string, price: string, patienceMs: number): Promise<string> {
  const tag = player.includes("}") ? `{p#${Buffer.from(player).toString("hex")}}` : `{p:${player}}`; // A tag ends at its first brace.
  const replies = await commit(store, tag, `order:${order}`, [
    ["SPEND", `${tag}:wallet`, price], // Unlike DECRBY, it takes only a price above 0.
    ["HINCRBY", `${tag}:inventory`, item, 1],
    ["XADD", `${tag}:ledger`, "*", "order", order, "item", item, "coins", `-${price}`],
  ], patienceMs);
  return replies[replies.length - 3] as string; // The order's first attempt may have had conditions before these steps.
}

const [host, port, player, order, item, price, patience = "30"] = process.argv.slice(2);
// Amounts stay text, since a number is exact only up to 2^53.
const store = new Cluster([{ host, port: Number(port) }], { redisOptions: { commandTimeout: 2000, stringNumbers: true } });
store.on("error", () => {}); // Each command reports its own.
try {
  console.log(`bought; ${await buy(store, player, order, item, price, Number(patience) * 1000)} coins left`);
} catch (error) {
  if (!(error instanceof Refused)) throw error;
  console.log("not enough coins");
}
process.exit(); // After a failover, ioredis may connect again despite disconnect(), and keep the process alive.
