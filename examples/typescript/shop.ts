// A shop's rules. Every call may be repeated, by any process, and takes effect once. day.ts plays them all.
import { IDReused, Refused, type Step, type Store } from "@tallow-arcade/picket";

/** Gifts and bids wait here, each under a name that is unique in the game. A busy game has many such tags, and picks by recipient or lot. */
const escrow = "{escrow}";

/** A tag ends at its first brace. */
const braced = (kind: string, name: string) => (name.includes("}") ? `{${kind}#${Buffer.from(name).toString("hex")}}` : `{${kind}:${name}}`);

export const playerTag = (player: string) => braced("p", player);

/** Each change to a wallet has a line in its ledger, from which books.ts closes the day. */
const line = (tag: string, coins: number, what: string): Step => ["XADD", `${tag}:ledger`, "*", "coins", coins, "for", what];

function positive(coins: number): number {
  if (!(coins > 0)) throw new RangeError(`an amount must be above 0, not ${coins}`);
  return coins;
}

async function applied(request: Promise<unknown>): Promise<boolean> {
  try {
    await request;
    return true;
  } catch (error) {
    if (error instanceof Refused) return false;
    throw error;
  }
}

/** A call resolves to false if it was refused. */
export class Shop {
  constructor(private readonly store: Store) {}

  private transfer(home: string, id: string, steps: Step[]): Promise<boolean> {
    return applied(this.store.transfer(home, id, steps));
  }

  /** Pays out an app store's receipt. The ID is under the receipt's tag, so it pays once in the whole game. */
  async credit(receipt: string, player: string, coins: number): Promise<boolean> {
    const [home, tag] = [braced("receipt", receipt), playerTag(player)];
    try {
      return await this.transfer(home, "pay", [
        ["INCRBY", `${tag}:wallet`, positive(coins)],
        line(tag, coins, "payment"),
        ["XADD", `${home}:paid`, "*", "player", player, "coins", coins],
      ]);
    } catch (error) {
      if (error instanceof IDReused) return false; // by another player, or for another amount
      throw error;
    }
  }

  /** Takes a receipt's coins back, if the player still has them. A refusal is final, so each ticket is a new try. */
  refund(receipt: string, ticket: string): Promise<boolean> {
    return this.reverse(receipt, `refund:${ticket}`, "SPEND", "refund");
  }

  /** Takes a receipt's coins back, even if that leaves a debt. */
  chargeBack(receipt: string): Promise<boolean> {
    return this.reverse(receipt, "chargeback", "DECRBY", "chargeback");
  }

  private async reverse(receipt: string, id: string, take: string, what: string): Promise<boolean> {
    const home = braced("receipt", receipt);
    const [paid] = (await this.store.read("XRANGE", `${home}:paid`, "-", "+")) as [string, string[]][];
    if (!paid) throw new Error(`receipt ${receipt} has not been paid`); // No ID is spent, so this works once the payment has come.
    const [, player, , coins] = paid[1];
    const tag = playerTag(player);
    return this.transfer(home, id, [
      ["REQUIRE", "EQ", 0, "SISMEMBER", `${tag}:reversed`, receipt], // A refund and a chargeback exclude each other.
      ["SADD", `${tag}:reversed`, receipt],
      [take, `${tag}:wallet`, coins],
      line(tag, -Number(coins), what),
    ]);
  }

  async openDrop(item: string, units: number): Promise<void> {
    const drop = braced("drop", item);
    await this.store.txn(drop, "open", [["HINCRBY", `${drop}:stock`, item, positive(units)]]);
  }

  /** Sells one unit of a drop, unless the player has the limit already. */
  claim(order: string, player: string, item: string, price: number, limit: number): Promise<boolean> {
    const tag = playerTag(player);
    return this.transfer(tag, `order:${order}`, [
      ["REQUIRE", "LT", limit, "HGET", `${tag}:inventory`, item],
      ["SPEND", `${tag}:wallet`, price],
      ["HGIVE", `${braced("drop", item)}:stock`, `${tag}:inventory`, item, 1],
      line(tag, -price, "purchase"),
    ]);
  }

  /** Holds coins for the recipient. They go back if the gift is unopened at `until`, in Unix seconds. */
  sendGift(gift: string, sender: string, recipient: string, coins: number, until: number): Promise<boolean> {
    return this.hold(gift, sender, coins, until, `${escrow}:gifts:${recipient}`);
  }

  async openGifts(player: string): Promise<number> {
    let opened = 0;
    for (const gift of (await this.store.read("ZRANGE", `${escrow}:gifts:${player}`, 0, -1)) as string[]) {
      if (await this.payOut(gift, player)) opened++;
    }
    return opened;
  }

  /** Holds a bid's coins. They go back at `until`, unless it has won. */
  bid(bid: string, player: string, lot: string, coins: number, until: number): Promise<boolean> {
    return this.hold(bid, player, coins, until, `${escrow}:bids:${lot}`);
  }

  /** Sells the lot, once, for the highest bid. */
  async closeAuction(lot: string): Promise<boolean> {
    const [best] = (await this.store.read("ZREVRANGE", `${escrow}:bids:${lot}`, 0, 0)) as string[];
    const ending = best !== undefined && (await this.ending(best));
    if (!ending) return false;
    const tag = playerTag(ending.owner);
    return this.transfer(tag, `win:${best}`, [
      ...ending.steps,
      ["REQUIRE", "EQ", 0, "HEXISTS", `${escrow}:lots`, lot],
      ["HSET", `${escrow}:lots`, lot, 1],
      ["HGIVE", `${escrow}:lots`, `${tag}:inventory`, lot, 1],
      ["SPEND", `${escrow}:wallet`, ending.coins],
      line(escrow, -ending.coins, "auction"),
    ]);
  }

  /** Gives back the gifts and bids whose time is up. Run it every second, in as many processes as you like. */
  async sweep(): Promise<number> {
    let returned = 0;
    for (const hold of (await this.store.read("ZRANGEBYSCORE", `${escrow}:due`, "-inf", Date.now() / 1000, "LIMIT", 0, 1000)) as string[]) {
      if (await this.payOut(hold)) returned++;
    }
    return returned;
  }

  private hold(hold: string, player: string, coins: number, until: number, listing: string): Promise<boolean> {
    const tag = playerTag(player);
    return this.transfer(tag, `hold:${hold}`, [
      ["REQUIRE", "EQ", 0, "HEXISTS", `${escrow}:holds`, hold],
      ["GIVE", `${tag}:wallet`, `${escrow}:wallet`, coins],
      ["HSET", `${escrow}:holds`, hold, JSON.stringify([player, coins, listing])],
      ["ZADD", `${escrow}:due`, until, hold],
      ["ZADD", listing, coins, hold],
      line(tag, -coins, "move"),
      line(escrow, coins, "move"),
    ]);
  }

  /** Returns a hold's owner and coins, and the steps that end it. Of all transfers with those steps, one succeeds. */
  private async ending(hold: string): Promise<{ owner: string; coins: number; steps: Step[] } | undefined> {
    const record = (await this.store.read("HGET", `${escrow}:holds`, hold)) as string | null;
    if (record === null) return undefined;
    const [owner, coins, listing] = JSON.parse(record) as [string, number, string];
    const steps = [
      ["REQUIRE", "EQ", record, "HGET", `${escrow}:holds`, hold],
      ["HDEL", `${escrow}:holds`, hold],
      ["ZREM", `${escrow}:due`, hold],
      ["ZREM", listing, hold],
    ];
    return { owner, coins, steps };
  }

  /** Ends a hold, and gives its coins to the player, or else back to their owner. */
  private async payOut(hold: string, player?: string): Promise<boolean> {
    const ending = await this.ending(hold);
    if (!ending) return false;
    const tag = playerTag(player ?? ending.owner);
    return this.transfer(tag, `end:${hold}`, [
      ...ending.steps,
      ["GIVE", `${escrow}:wallet`, `${tag}:wallet`, ending.coins],
      line(escrow, -ending.coins, "move"),
      line(tag, ending.coins, "move"),
    ]);
  }

  /** Gives every player coins, and returns how many have them. If it is cut short, run it again. */
  async grantToAll(grant: string, coins: number): Promise<number> {
    let players = 0;
    for await (const wallet of this.store.scan("{p[:#]*}:wallet")) {
      const tag = String(wallet).slice(0, -":wallet".length);
      const steps = [["REQUIRE", "EQ", 1, "EXISTS", wallet], ["INCRBY", wallet, positive(coins)], line(tag, coins, "grant")];
      if (await applied(this.store.txn(tag, `grant:${grant}`, steps))) players++; // Or else the player was erased meanwhile.
    }
    return players;
  }
}
