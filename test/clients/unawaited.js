// Sends two SETs of a key in one tick with ioredis. Prints the first word of each reply, and how many SETs the library has sent.
//
//     node unawaited.js HOST PORT KEY
import { Cluster } from "ioredis";

const [host, port, key] = process.argv.slice(2);
const store = new Cluster([{ host, port: Number(port) }], { enableReadyCheck: false });

store.once("ready", async () => {
  const send = store.sendCommand.bind(store);
  let sent = 0;
  store.sendCommand = (command, ...rest) => {
    sent += command.name === "set";
    return send(command, ...rest);
  };
  const replies = await Promise.allSettled([store.set(key, "1"), store.set(key, "2")]);
  console.log(...replies.map((reply) => reply.value ?? reply.reason.message.split(" ")[0]), sent);
  store.disconnect();
});
