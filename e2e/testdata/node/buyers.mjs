// Callers that check every reply, with a library's default settings, for TestStockClientsBehindAProxyNoticeNoFault.
import assert from "node:assert/strict";
import { createInterface } from "node:readline";
import Redis from "ioredis";
import { createClient } from "redis";

const [library, host, port, callers] = process.argv.slice(2);
const address = { host, port: Number(port) };
const client = library === "ioredis" ? new Redis(address) : await createClient({ socket: address }).connect();
client.on("error", assert.ifError);

const rounds = Array(Number(callers)).fill(0);
let slowest = 0;
createInterface({ input: process.stdin }).on("line", () => console.log(`${Math.min(...rounds)} ${Math.round(slowest)}`));

async function expect(want, ...command) {
  const began = performance.now();
  const got = await (library === "ioredis" ? client.call(...command) : client.sendCommand(command));
  assert.equal(got, want, `${command}: got ${got}, want ${want}`);
  slowest = Math.max(slowest, performance.now() - began);
}

await Promise.all(
  rounds.map(async (_, i) => {
    for (let n = 1; ; n++) {
      const seat = `${library}${i}:${n}`;
      await expect(n, "INCR", `${library}${i}`);
      await expect("OK", "SET", seat, "ann", "NX");
      await expect("ann", "GET", seat);
      await expect(1, "DEL", seat);
      rounds[i] = n;
    }
  }),
);
