// The calls, and their one loop of retries.
import { setTimeout as sleep } from "node:timers/promises";
import type { Cluster } from "ioredis";
import { InDoubt, Invalid, NotFound, Pending, Unavailable } from "./errors.js";
import { Nodes } from "./nodes.js";
import { patternWithPrefix, withPrefix } from "./prefix.js";
import { decode, encode, encodeId, encodeSteps, type Name, type Reply, type Step, type Word } from "./words.js";

const underWay = "INDOUBT the transfer is under way";
const firstWaitMs = 2000;
const reads = new Set(
  `GET MGET STRLEN GETRANGE EXISTS TYPE TTL PTTL EXPIRETIME PEXPIRETIME HGET HMGET HGETALL HKEYS HVALS HLEN HEXISTS HSCAN
  HTTL HPTTL SISMEMBER SMISMEMBER SMEMBERS SCARD SSCAN ZSCORE ZMSCORE ZCARD ZRANK ZREVRANK ZCOUNT ZRANGE ZREVRANGE
  ZRANGEBYSCORE ZREVRANGEBYSCORE ZSCAN XRANGE XREVRANGE XLEN`.split(/\s+/));

const literal = (...words: (string | number)[]) => words.map((word) => Buffer.from(String(word)));

/**
 * Picket's calls on a program's own ioredis Cluster, whose keyPrefix it puts before every key and tag.
 * Each call retries until it has a final answer, or for about patienceMs.
 */
export class Store {
  readonly #nodes: Nodes;
  readonly #prefix: Buffer;
  readonly #patienceMs: number;

  constructor(cluster: Cluster, { patienceMs = 30_000 }: { patienceMs?: number } = {}) {
    if (!cluster?.isCluster) throw new Invalid("a Store needs an ioredis Cluster");
    if (typeof patienceMs !== "number" || !(patienceMs > 0)) throw new Invalid(`patienceMs must be a number above 0, not ${patienceMs}`);
    this.#nodes = new Nodes(cluster);
    this.#prefix = Buffer.from(cluster.options.keyPrefix ?? ""); // ioredis copies that of redisOptions to here.
    this.#patienceMs = patienceMs;
  }

  /** Applies the steps together, unless the tag has used the ID, and returns the replies of the ID's first use. */
  async txn(tag: Name, id: Name, steps: readonly Step[]): Promise<Reply[]> {
    return decode(await this.#write("TXN", tag, id, steps)) as Reply[];
  }

  /** Applies the steps once, across hash tags, and resolves when all sides have their goods. */
  async transfer(home: Name, id: Name, steps: readonly Step[]): Promise<void> {
    await this.#write("TRANSFER", home, id, steps);
  }

  /**
   * Returns or throws what a repeat would, and changes nothing. A transfer that is done has no replies.
   * It throws Pending while a transfer is under way, and NotFound if the tag has not used the ID.
   */
  async outcome(tag: Name, id: Name): Promise<Reply[]> {
    const words = this.#naming("OUTCOME", tag, id);
    const reply = decode(await this.#call(words[1], words));
    if (reply === null) throw new NotFound(`${words[1]} has not used ${words[2]}`);
    if (reply === "PENDING") throw new Pending(`${words[2]} is under way`);
    return Array.isArray(reply) ? reply : [];
  }

  /** Returns the raw reply of a read on keys, such as read("HGET", key, field). */
  async read(command: string, key: Name, ...args: Word[]): Promise<Reply> {
    const words = withPrefix(this.#prefix, [command, key, ...args].map((word, i) => encode(word, `word ${i} of the read`)));
    if (!reads.has(String(command).toUpperCase())) throw new Invalid(`${command} is not known to be safe to repeat, so make it a step of a txn`);
    return decode(await this.#call(words[1], words));
  }

  /** Yields each key that matches, without the prefix. One that exists throughout comes exactly once. */
  async *scan(pattern: Name = "*"): AsyncGenerator<string | Buffer> {
    const options = [...literal("COUNT", 1000, "MATCH"), patternWithPrefix(this.#prefix, encode(pattern, "the pattern"))];
    let cursor = "0";
    do {
      const words = [...literal("PICKET", "SCAN", cursor), ...options];
      const [following, keys] = (await this.#call(this.#prefix, words)) as [Buffer, Buffer[]];
      yield* keys.map((key) => decode(key.subarray(this.#prefix.length)) as string | Buffer);
      cursor = String(following);
    } while (cursor !== "0");
  }

  #naming(command: string, tag: Name, id: Name): Buffer[] {
    return withPrefix(this.#prefix, [...literal(command), encode(tag, "the tag"), encodeId(id)]);
  }

  #write(command: string, tag: Name, id: Name, steps: readonly Step[]): Promise<unknown> {
    const name = this.#naming(command, tag, id);
    const counted = encodeSteps(steps).flatMap((step) => [...literal(step.length), ...withPrefix(this.#prefix, step)]);
    return this.#call(name[1], [...name, ...counted], true);
  }

  /** Sends the words until it gets a final answer. That is safe only because they are a read, or have a request ID. */
  async #call(key: Buffer, words: Buffer[], writes = false): Promise<unknown> {
    const deadline = performance.now() + this.#patienceMs;
    let waitMs = firstWaitMs;
    let inDoubt = false;
    let polling = false;
    for (let pauseMs = 4; ; pauseMs = Math.min(2 * pauseMs, 200)) {
      const began = performance.now();
      let answer = await this.#nodes.attempt(key, words, Math.max(Math.min(waitMs, deadline - began), 100));
      if (polling && "reply" in answer && String(answer.reply) === "PENDING") answer = { error: new InDoubt(underWay) };
      if ("reply" in answer) return answer.reply;
      const { error, settles, unanswered } = answer;
      const { message } = error;
      inDoubt ||= writes && (error instanceof InDoubt || unanswered === true);
      if (![InDoubt, Unavailable].some((kind) => error instanceof kind)) {
        // That error would say that this call applied nothing.
        throw inDoubt && !settles ? new InDoubt(message, { cause: error }) : error;
      }
      if (String(words[0]) === "TRANSFER" && !polling && message.startsWith(underWay)) {
        // Each wait for it holds up the connection's other replies. From now on, only look in on it.
        words = [...words.slice(0, 3), ...literal("NOWAIT"), ...words.slice(3)];
        polling = true;
      }
      if (performance.now() - began >= 0.9 * waitMs) waitMs *= 2; // It may simply take that long.
      if (this.#nodes.closed || performance.now() + pauseMs >= deadline) throw inDoubt ? new InDoubt(message) : new Unavailable(message);
      await sleep((pauseMs * (1 + Math.random())) / 2);
    }
  }
}
