// Limits a rate with a command that ioredis defines by a script.
import { Cluster } from "ioredis";

const [host, port, player] = process.argv.slice(2);
const store = new Cluster([{ host, port }]);
store.defineCommand("allow", {
  numberOfKeys: 1,
  lua: `local n = redis.call('INCR', KEYS[1])
        if n == 1 then redis.call('PEXPIRE', KEYS[1], 60000) end
        return n <= tonumber(ARGV[1])`,
});
const key = `${player}:rate`;
console.log(await store.allow(key, 2), await store.allow(key, 2), await store.allow(key, 2));
const [[, allowed], [, count]] = await store.multi().allow(key, 9).get(key).exec();
console.log(allowed, count);
store.disconnect();
