// Callers of redis-semaphore and rate-limiter-flexible that check every answer, for TestLibrariesUnderATagOutliveTheirLeader.
import assert from "node:assert/strict";
import { createInterface } from "node:readline";
import Redis from "ioredis";
import limiters from "rate-limiter-flexible";
import { Mutex, Semaphore } from "redis-semaphore";

const [host, port, callers] = process.argv.slice(2);
const client = new Redis({ host, port: Number(port) });
client.on("error", assert.ifError);

const rounds = Array(Number(callers)).fill(0);
createInterface({ input: process.stdin }).on("line", () => console.log(`${Math.min(...rounds)} 0`));

const hour = 3600000; // so that no stall of the machine ends a lock
const patient = { lockTimeout: hour, acquireTimeout: hour };
const limiter = new limiters.RateLimiterRedis({ storeClient: client, points: 1e9, duration: 3600 });
const holders = new Map();

async function whileHolding(lock, most, work) {
  await lock.acquire();
  holders.set(most, (holders.get(most) ?? 0) + 1);
  assert.ok(holders.get(most) <= most, `over ${most} hold a lock`);
  await work();
  holders.set(most, holders.get(most) - 1);
  await lock.release();
}

await Promise.all(
  rounds.map(async (_, i) => {
    for (let n = 1; ; n++) {
      const buyer = `buyer${i}`;
      await whileHolding(new Semaphore(client, "doors", 3, patient), 3, async () => assert.equal((await limiter.consume(buyer)).consumedPoints, n));
      await whileHolding(new Mutex(client, "till", patient), 1, async () => assert.equal((await limiter.get(buyer)).consumedPoints, n));
      rounds[i] = n;
      await new Promise((done) => setTimeout(done, 30)); // neither lock is fair
    }
  }),
);
