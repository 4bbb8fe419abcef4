// Loses a reply, a connection or a script in each way in which ioredis queues or resends. Arguments: the proxy's port, the way, and a node.
import assert from "node:assert/strict";
import { once as event } from "node:events";
import { connect, createServer } from "node:net";
import { Redis } from "ioredis";
import { once } from "verdict-client";

const port = Number(process.argv[2]), way = process.argv[3];
const seat = `{${way}}:seat`, count = `{${way}}:count`, other = new Redis(port, "127.0.0.1");

// A relay to the server, which can withhold replies, and turn connections away.
let muted = false, down = false;
const links = new Set();
const relay = createServer((near) => {
  if (down) return near.destroy();
  const far = connect(port, "127.0.0.1");
  links.add(near);
  near.on("error", () => {}).on("close", () => far.resetAndDestroy()).on("data", (data) => far.write(data));
  far.on("error", () => {}).on("data", (data) => muted || near.write(way === "old-info" ? String(data).replace("verdict_key_prefix", "verdict_new_figure") : data));
}).listen(0, "127.0.0.1");
await event(relay, "listening");

async function open(options) {
  const r = once(new Redis(relay.address().port, "127.0.0.1", { maxRetriesPerRequest: null, retryStrategy: () => 5, ...options })).on("error", () => {});
  r.defineCommand("sell", { numberOfKeys: 1, lua: "return redis.call('SET', KEYS[1], ARGV[1])" });
  await ready(r);
  return r;
}
const begin = (r) => r.pipeline().call("MULTI").exec();
const next = (r, name) => new Promise((resolve) => r.once(name, resolve));
const ready = (r) => r.status === "ready" || next(r, "ready");
async function cut(r) {
  const closed = next(r, "close");
  links.forEach((near) => near.destroy());
  await closed;
  muted = false;
}
async function until(key, value) {
  while (await other.get(key) !== value);
}
/** Makes a call that times out, and leaves later calls all the time that they need. */
function hastily(r, call) {
  r.options.commandTimeout = 50;
  const result = call();
  delete r.options.commandTimeout;
  return result;
}
async function resume(r) {
  down = false;
  await ready(r);
  assert.equal(await r.set(`{${way}}:after`, "1"), "OK"); // and not QUEUED
}
async function timesOutOffline(call) {
  const r = await open();
  down = true;
  await cut(r);
  await hastily(r, () => call(r)).catch(() => {});
  await other.set(seat, "sold:bob");
  await resume(r);
}
async function losesReply(options, call) {
  const r = await open(options);
  await other.set(seat, "sold:bob");
  muted = true;
  const result = call(r).catch((e) => e.message);
  await until(count, "1");
  await cut(r);
  const told = await result;
  await resume(r);
  assert.equal(await other.getdel(count), "1");
  return told;
}
async function settlesAsCommitted(error) {
  assert.match(error, /^UNKNOWN /);
  assert.equal((await new Redis(process.argv[4]).call("CANCEL", count, error.split(" ")[1]))[0], "committed");
}
async function losesWatchedExec(options, before = async () => {}) {
  await settlesAsCommitted(await losesReply(options, async (r) => {
    muted = false;
    await before(r);
    muted = true;
    r.watch(seat).catch(() => {});
    return r.multi().incr(count).exec();
  }));
}

await {
  offline: () => timesOutOffline((r) => r.del(seat)),
  "offline-pipeline": () => timesOutOffline((r) => r.pipeline().del(seat).incr(count).exec()),
  "offline-transaction": () => timesOutOffline((r) => r.multi().del(seat).incr(count).exec()),
  "offline-script": () => timesOutOffline((r) => r.sell(seat, "ann")),

  // The write waits in the server when it times out.
  async "behind-a-block"() {
    const r = await open();
    const blocked = r.xread("BLOCK", 0, "STREAMS", `{${way}}:stream`, "0").catch(() => {}), socket = r.stream;
    await assert.rejects(hastily(r, () => r.del(seat)));
    assert.ok(socket.destroyed);
    await next(r, "ready");
    await other.set(seat, "sold:bob");
    await other.xadd(`{${way}}:stream`, "*", "a", "b");
    await blocked;
    await resume(r);
  },
  async "blocking-timeout"() {
    const r = await open({ blockingTimeout: 50 }), socket = r.stream;
    await other.set(seat, "sold:bob");
    assert.equal(await r.xread("BLOCK", 0, "STREAMS", `{${way}}:stream`, "0"), null);
    assert.ok(socket.destroyed);
    await resume(r);
  },

  async "forgotten-script"() {
    const r = await open();
    await r.sell(seat, "ann");
    await r.watch(seat);
    await other.set(seat, "sold:bob");
    await other.script("FLUSH");
    assert.equal(await r.multi().sell(seat, "sold:ann").incr(count).exec(), null);
    await resume(r);
  },

  async "unpipelined-multi"() {
    const r = await open();
    await other.set(seat, "sold:bob");
    assert.throws(() => r.multi({ pipeline: false }), /needs a pipeline/);
    assert.throws(() => r.call("MULTI"), /needs a pipeline/);
    await resume(r);
  },

  // A pipeline leaves its transaction open, and each further command goes by itself.
  async "unpipelined-cut"() {
    const r = await open();
    await other.set(seat, "sold:bob");
    await begin(r);
    assert.equal(await r.incr(count), "QUEUED");
    await cut(r);
    await assert.rejects(r.del(seat), /EXECABORT/);
    await assert.rejects(r.exec(), /EXECABORT/);
    await resume(r);
  },
  async "unpipelined-dropped-exec"() {
    const r = await open();
    await other.set(seat, "sold:bob");
    muted = down = true;
    const calls = [begin(r), r.del(seat)];
    await cut(r);
    calls.push(r.exec()); // which ioredis drops when the next connection fails
    const results = Promise.allSettled(calls);
    await assert.rejects(calls[2]);
    await resume(r);
    await results;
  },
  async "unpipelined-resent"() {
    const told = await losesReply({}, (r) => Promise.all([begin(r), r.incr(count), r.exec()]));
    assert.deepEqual(told[2], [[null, 1]]);
  },
  async "unpipelined-resent-without-multi"() {
    const r = await open();
    await other.set(seat, "sold:bob");
    await begin(r);
    muted = true;
    const results = Promise.allSettled([r.incr(count), r.exec()]);
    await until(count, "1");
    await cut(r);
    for (const { reason } of await results) await settlesAsCommitted(reason.message);
    assert.equal(await other.getdel(count), "1");
    await resume(r);
  },

  "lost-watched-exec": () => losesWatchedExec({}),
  "no-ready-check": () => losesWatchedExec({ enableReadyCheck: false }),
  "other-info": () => losesWatchedExec({ enableReadyCheck: false }, (r) => r.info("memory")),
  "old-info": async () => console.log(await losesReply({}, (r) => {
    r.watch(seat).catch(() => {});
    return r.multi().incr(count).exec();
  })),

  // This option resends a command that has got an error, by itself.
  async "reconnect-on-error"() {
    const r = await open({ reconnectOnError: () => 2 });
    await other.set(seat, "sold:bob");
    const refuse = r.stream.write.bind(r.stream); // as a server would that is starting
    r.stream.write = (data) => refuse(data.replace("\r\ndel\r\n", "\r\nxyz\r\n"));
    await assert.rejects(r.multi().del(seat).incr(count).exec());
    await resume(r);
  },

  async "overtaken-read"() {
    const told = await losesReply({}, (r) => r.pipeline().get(count).incr(count).get(count).exec());
    assert.match(told[0][0].message, /^REFUSED /);
    assert.deepEqual(told.slice(1), [[null, 1], [null, "1"]]);
  },
  async "overtaken-transaction"() {
    const told = await losesReply({}, (r) => Promise.allSettled([r.multi().get(count).exec(), r.incr(count)]));
    assert.match(told[0].reason.message, /^REFUSED /);
  },

  autopipelining: async () => assert.equal(await losesReply({ enableAutoPipelining: true }, (r) => r.incr(count)), 1),
  "no-resending": async () => assert.match(await losesReply({ autoResendUnfulfilledCommands: false }, (r) => r.incr(count)), /aborted/),
  "no-offline-queue": async () => assert.equal(await losesReply({ enableOfflineQueue: false }, (r) => r.incr(count)), 1),
  resp2: async () => assert.equal(await losesReply({ protocol: 2 }, (r) => r.incr(count)), 1),
}[way]();

assert.deepEqual(await other.mget(seat, count), ["sold:bob", null]);
console.log("ok");
process.exit();
