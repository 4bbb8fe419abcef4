// Callers of BullMQ that check every answer, for TestQueuesAndAdaptersOutliveTheirLeader.
import assert from "node:assert/strict";
import { createInterface } from "node:readline";
import { FlowProducer, Queue, QueueEvents, Worker } from "bullmq";

const [host, port, callers] = process.argv.slice(2);
const connection = { host, port: Number(port) };
const rounds = Array(Number(callers)).fill(0);
createInterface({ input: process.stdin }).on("line", () => console.log(`${Math.min(...rounds)} 0`));

const runs = new Map();
async function work(job) {
  const { ticket, fails = 0 } = job.data;
  runs.set(ticket, (runs.get(ticket) ?? 0) + 1);
  if (job.attemptsMade < fails) throw new Error("try again");
  await job.updateProgress(50);
  return [ticket, ...Object.values(await job.getChildrenValues()).flat()];
}

const hour = 3600000; // so that no stall of the machine ends a lock
const queue = new Queue("tickets", { connection });
const flows = new FlowProducer({ connection });
const events = new QueueEvents("tickets", { connection, lastEventId: "0" });
const workers = [1, 2].map(() => new Worker("tickets", work, { connection, concurrency: 3, lockDuration: hour }));
for (const part of [queue, flows, events, ...workers]) part.on("error", assert.ifError);
events.setMaxListeners(0);
queue.setMaxListeners(0);
await events.waitUntilReady();

const kinds = [{}, { priority: 3 }, { delay: 20 }, { lifo: true }, { attempts: 2, backoff: 10 }];

await Promise.all(
  rounds.map(async (_, i) => {
    for (let n = 1; ; n++) {
      const ticket = `${i}-${n}`;
      const options = kinds[(i + n) % (kinds.length + 1)];
      const fails = options?.attempts ? 1 : 0;
      const children = [{ name: "print", queueName: "tickets", data: { ticket: `${ticket}-child` } }];
      const job = options
        ? await queue.add("sell", { ticket, fails }, options)
        : (await flows.add({ name: "sell", queueName: "tickets", data: { ticket }, children })).job;
      assert.deepEqual(await job.waitUntilFinished(events), options ? [ticket] : [ticket, `${ticket}-child`]);
      assert.equal(await job.getState(), "completed");
      assert.equal(runs.get(ticket), 1 + fails);
      await job.remove();
      rounds[i] = n;
    }
  }),
);
