// Drives ioredis behind its adapter, as libraries.go describes. It runs in clients/node.
import { createInterface } from "node:readline";
import { Redis, ReplyError } from "ioredis";
import { once } from "./adapter.mjs";

const r = once(new Redis(Number(process.argv[1]), "127.0.0.1")).on("error", () => {});

/** @param {Error} error */
const describe = (error) => ({ [error instanceof ReplyError ? "error" : "lost"]: error.message });

/** @param {string[][]} commands @param {boolean} multi */
async function send(commands, multi) {
  if (commands.length === 1 && !multi) return [await r.call(...commands[0])];
  const batch = multi ? r.multi() : r.pipeline();
  commands.forEach((words) => batch.call(...words));
  const values = (await batch.exec()).map(([error, value]) => (error ? describe(error) : value));
  return multi ? [values] : values;
}

for await (const line of createInterface({ input: process.stdin })) {
  console.log(JSON.stringify(await send(...JSON.parse(line)).catch((error) => [describe(error)])));
}
r.disconnect();
