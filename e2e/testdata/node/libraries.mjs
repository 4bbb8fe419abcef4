// Uses redlock and rate-limiter-flexible, for TestLockAndRateLimitLibraries.
import assert from "node:assert/strict";
import Redis from "ioredis";
import limiters from "rate-limiter-flexible";
import Redlock from "redlock";

const [host, port, mode, name] = process.argv.slice(2);
const node = { host, port: Number(port) };
const client = mode === "cluster" ? new Redis.Cluster([node]) : new Redis(node);
client.on("error", assert.ifError);

const locks = new Redlock([client], { retryCount: 0 }).on("clientError", assert.ifError);
const lock = await locks.lock(name, 60000);
await assert.rejects(locks.lock(name, 60000));
await (await lock.extend(600000)).unlock();
await locks.lock(name, 60000);

const limiter = new limiters.RateLimiterRedis({ storeClient: client, points: 2, duration: 600 });
assert.equal((await limiter.consume(name)).remainingPoints, 1);
assert.equal((await limiter.consume(name)).remainingPoints, 0);
await assert.rejects(limiter.consume(name), (refusal) => refusal.msBeforeNext > 0);
assert.equal((await limiter.reward(name, 2)).remainingPoints, 1);
assert.equal((await limiter.get(name)).consumedPoints, 1);
await limiter.block(name, 600);
assert.equal(await limiter.delete(name), true);
await client.quit();
console.log("ok");
