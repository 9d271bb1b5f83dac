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
    super(String(name), args);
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

/** A failure is `repeated` if the library sent the request more than once, so that an earlier copy may have been applied. */
export type Answer = { reply: unknown } | (Failure & { repeated?: boolean });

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
      const { name, message } = thrown as Error;
      const failure = name === "ReplyError" ? judge(message) : { error: attempt.sent > 0 ? new InDoubt(message) : new Unavailable(message) };
      if (failure.error instanceof InDoubt || failure.error instanceof Unavailable) this.#refresh();
      return { ...failure, repeated: attempt.sent > 1 };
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
