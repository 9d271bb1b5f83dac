// Sends one attempt through ioredis, and finds out whether it may have been applied.
import { Command, type Cluster } from "ioredis";
import { Denied, InDoubt, Unavailable, judge, type Failure } from "./errors.js";

/** ioredis does not know where these commands have their key, and sends one again, unseen, when a connection breaks. */
class Attempt extends Command {
  sent = 0;

  constructor(private readonly key: Buffer, [name, ...args]: Buffer[]) {
    super(String(name), args);
  }

  override getKeys(): Buffer[] {
    return [this.key];
  }

  override toWritable(socket: object): string | Buffer {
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
    cluster.on("node error", (error: Error) => (this.#trouble = error.message));
    cluster.on("ready", () => (this.#trouble = "the client has lost its connections"));
  }

  get closed(): boolean {
    return this.cluster.status === "end";
  }

  async attempt(key: Buffer, words: Buffer[], waitMs: number): Promise<Answer> {
    if (this.cluster.status !== "ready") return this.#unready(); // It would queue the request, and send it at any later time.
    const attempt = new Attempt(key, words);
    let timer: NodeJS.Timeout | undefined;
    const silence = new Promise((_, reject) => (timer = setTimeout(reject, waitMs, new Error(`no reply in ${Math.round(waitMs)} ms`))));
    try {
      return { reply: await Promise.race([this.cluster.sendCommand(attempt), silence]) };
    } catch (thrown) {
      const { name, message } = thrown as Error;
      const failure = name === "ReplyError" ? judge(message) : { error: new InDoubt(message) };
      if (failure.error instanceof InDoubt || failure.error instanceof Unavailable) this.#refresh();
      return { ...failure, repeated: attempt.sent > 1 };
    } finally {
      clearTimeout(timer);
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
