// Runs transactions through ioredis, for TestTransactionsOfStockClients.
import assert from "node:assert/strict";
import Redis from "ioredis";

const [host, port, mode, prefix] = process.argv.slice(2);
const node = { host, port: Number(port) };
const client = mode === "cluster" ? new Redis.Cluster([node]) : new Redis(node);
client.on("error", assert.ifError);
const [seat, sold] = [`{${prefix}}:seat`, `{${prefix}}:sold`];

const replies = await client.multi().set(seat, "ann", "NX").incr(seat).incr(sold).get(seat).exec();
assert.match(replies[1][0].message, /not an integer/);
assert.deepEqual([replies[0], replies[2], replies[3]], [[null, "OK"], [null, 1], [null, "ann"]]);

await assert.rejects(client.multi().incr(sold).set(seat, "bob", "IFDEQ", "0").exec(), /EXECABORT/);

await client.watch(seat);
await client.del(seat);
assert.equal(await client.multi().incr(sold).exec(), null);

assert.equal(await client.get(sold), "1");
await client.quit();
console.log("ok");
