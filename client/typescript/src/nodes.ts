// Sends one attempt through ioredis, and finds out whether it may have been applied.
import { Command, type Cluster } from "ioredis";
import { Denied, InDoubt, Unavailable, judge, type Failure } from "./errors.js";

/**
 * ioredis does not know where these commands have their key. It also queues one while it connects, and sends it again when a
 * connection breaks. So an Attempt counts its copies, and once it is given up it goes out only as a PING.
 */
class Attempt extends Command {
  sent = 0;
  givenUp = false;

  constructor(private readonly key: Buffer, [name, ...args]: Buffer[]) {
    super(String(name).toUpperCase(), args); // ioredis reshapes the reply of hgetall, but not of HGETALL.
  }

  override getKeys(): Buffer[] {
    return [this.key];
  }

  override toWritable(socket: object): string | Buffer {
    if (this.givenUp) return "*1\r\n$4\r\nPING\r\n";
    this.sent++;
    return super.toWritable(socket);
  }
}

/** A failure is `unanswered` if a copy of the request was sent and this is not its reply, so that it may have been applied. */
export type Answer = { reply: unknown } | (Failure & { unanswered?: boolean });

export class Nodes {
  /** Why the client last failed to connect, since it was last ready. */
  #trouble = "the client has yet to connect";

  constructor(private readonly cluster: Cluster) {
    cluster.on("node error", ({ message }: Error) => {
      if (message !== "Connection is closed.") this.#trouble = message; // Those words follow the real cause, and would hide it.
    });
    cluster.on("ready", () => (this.#trouble = "the client has lost its connections"));
  }

  get closed(): boolean {
    return this.cluster.status === "end";
  }

  async attempt(key: Buffer, words: Buffer[], waitMs: number): Promise<Answer> {
    if (this.cluster.status !== "ready") return this.#unready();
    const attempt = new Attempt(key, words);
    let timer: NodeJS.Timeout | undefined;
    const silence = new Promise((_, reject) => (timer = setTimeout(reject, waitMs, new Error(`no reply in ${Math.round(waitMs)} ms`))));
    try {
      return { reply: await Promise.race([this.cluster.sendCommand(attempt), silence]) };
    } catch (thrown) {
      const { name, message, command } = thrown as Error & { command?: { name: string } };
      const failure = name === "ReplyError" ? judge(message) : { error: new Unavailable(message) };
      // When a new connection's login or greeting is refused, ioredis fails all that waits for it with that reply.
      const replies = name === "ReplyError" && command?.name === attempt.name ? 1 : 0;
      if (failure.error instanceof InDoubt || failure.error instanceof Unavailable) this.#refresh();
      return { ...failure, unanswered: attempt.sent > replies };
    } finally {
      clearTimeout(timer);
      attempt.givenUp = true;
    }
  }

  #refresh(): void {
    if (this.cluster.status === "ready") this.cluster.refreshSlotsCache();
  }

  #unready(): Failure {
    if (this.closed) return { error: new Unavailable("the client is closed") };
    if (this.cluster.status === "wait") this.cluster.connect().catch(() => {}); // It has lazyConnect. "node error" tells of a failure.
    const failure = judge(this.#trouble);
    return failure.error instanceof Denied ? failure : { error: new Unavailable(this.#trouble) };
  }
}
