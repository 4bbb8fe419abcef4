// Makes the calls that e2e/adapters_test.go describes. Arguments: port, adapted or bare.
import assert from "node:assert/strict";
import { Cluster, Redis } from "ioredis";
import { once } from "verdict-client";

const adapted = process.argv[3] === "adapted";
const original = new Redis(Number(process.argv[2]), "127.0.0.1", { lazyConnect: true });
const r = (adapted ? once(once(original)) : original).duplicate().on("error", () => {});
r.defineCommand("increment", { numberOfKeys: 1, lua: "return redis.call('INCR', KEYS[1])" });

async function first(pipeline) {
  const [[error, reply]] = await pipeline.exec();
  if (error) throw error;
  return reply;
}

const bytes = Buffer.from([0xff, 13, 10, 0]);
assert.equal(await r.ping(), "PONG");
assert.equal(await r.set(bytes, bytes), "OK");
assert.deepEqual(await r.getBuffer(bytes), bytes);
assert.equal(await r.set(bytes, "é", "NX"), null);
await r.watch("contended");
await r.incr("contended");
assert.equal(await r.multi().incr("contended").exec(), null);
await r.watch("contended");
assert.equal(await first(r.multi().incr("contended")), 2);
assert.equal(await r.increment("unloaded"), 1);
assert.throws(() => once(new Cluster([], { lazyConnect: true })), TypeError);
if (adapted) {
  await r.watch("unguarded");
  r.stream.destroy();
  assert.equal(await r.multi().incr("unguarded").exec(), null);
  assert.equal(await r.get("unguarded"), null);
}

for (const [kind, call] of Object.entries({
  script: (key) => r.increment(key),
  single: (key) => r.incr(key),
  pipeline: (key) => first(r.pipeline().incr(key).get(key)),
  transaction: (key) => first(r.multi().incr(key).get(key)),
  watched: (key) => r.watch(key).then(() => first(r.multi().incr(key))),
  scripted: (key) => first(r.multi().increment(key)),
})) {
  console.log(kind, String(await call(`lose:${kind}`).catch((e) => e.message)));
}
r.disconnect();
