// Holds seats through node-redis, for TestStockClients.
import assert from "node:assert/strict";
import { createClient, createCluster } from "redis";

const [host, port, mode, prefix, requestId] = process.argv.slice(2);
const node = { socket: { host, port: Number(port) } };
const client = mode === "cluster" ? createCluster({ rootNodes: [node] }) : createClient(node);
await client.on("error", assert.ifError).connect();

const keys = Array.from({ length: 20 }, (_, i) => `${prefix}:{${i}}`);
const hold = { condition: "NX", expiration: { type: "PX", value: 600000 } };
for (const key of keys) {
  const replies = await Promise.all([client.set(key, "ann", hold), client.set(key, "bob", hold), client.get(key)]);
  assert.deepEqual(replies, ["OK", null, "ann"]);
}

const confirm = ["REQ", requestId, "SET", keys[0], "sold", "IFEQ", "ann"];
const verdict = await (mode === "cluster" ? client.sendCommand(keys[0], false, confirm) : client.sendCommand(confirm));
assert.deepEqual([verdict[0], verdict[5]], ["committed", "OK"]);
assert.deepEqual(await client.mGet([keys[0], keys[0] + "x"]), ["sold", null]);
await client.close();
console.log("ok");
