// Holds seats through ioredis, for TestStockClients.
import assert from "node:assert/strict";
import Redis from "ioredis";

const [host, port, mode, prefix, requestId] = process.argv.slice(2);
const node = { host, port: Number(port) };
const client = mode === "cluster" ? new Redis.Cluster([node]) : new Redis(node);
client.on("error", assert.ifError);

const keys = Array.from({ length: 20 }, (_, i) => `${prefix}:{${i}}`);
for (const key of keys) {
  const replies = await client.pipeline().set(key, "ann", "PX", 600000, "NX").set(key, "bob", "NX").get(key).exec();
  assert.deepEqual(replies, [[null, "OK"], [null, null], [null, "ann"]]);
}

const verdict = await client.call("REQ", requestId, "SET", keys[0], "sold", "IFEQ", "ann");
assert.deepEqual([verdict[0], verdict[5]], ["committed", "OK"]);
assert.deepEqual(await client.mget(keys[0], keys[0] + "x"), ["sold", null]);
await client.quit();
console.log("ok");
