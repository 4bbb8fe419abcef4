// Loads keys as e2e/million_test.go describes. The prefix is the library's name.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { Redis } from "ioredis";
import { createClient } from "redis";

const [url, caPath, prefix] = process.argv.slice(2);
const [keys, size] = process.argv.slice(5).map(Number);
const tls = caPath ? { ca: readFileSync(caPath) } : undefined;
const r = prefix === "ioredis" ? new Redis(url, { tls }) : await createClient({ url, socket: tls && { tls: true, ...tls } }).connect();
const send = {
  ioredis: async (commands) => (await r.pipeline(commands).exec()).map(([error, reply]) => error ?? reply),
  "node-redis": (commands) => commands.reduce((p, command) => p.addCommand(command), r.multi()).execAsPipeline(),
}[prefix];
for (let start = 0; start < keys; start += size) {
  const replies = await send(Array.from({ length: size }, (_, i) => ["set", `${prefix}:${start + i}`, `${start + i}`, "NX"]));
  assert.deepEqual(new Set(replies), new Set(["OK"]));
}
await r.quit();
