// Two Socket.IO servers for each adapter, for TestQueuesAndAdaptersOutliveTheirLeader. One sends to a room, whose client is at the other.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { createInterface } from "node:readline";
import { createAdapter, createShardedAdapter } from "@socket.io/redis-adapter";
import { createAdapter as createStreamsAdapter } from "@socket.io/redis-streams-adapter";
import Redis from "ioredis";
import { Server } from "socket.io";
import { io } from "socket.io-client";

const [host, port] = process.argv.slice(2);
const redis = () => new Redis({ host, port: Number(port) }).on("error", assert.ifError);
const hour = 3600000; // so that no stall of the machine ends a session
const adapters = [() => createAdapter(redis(), redis()), () => createShardedAdapter(redis(), redis()), () => createStreamsAdapter(redis())];

const rounds = adapters.map(() => 0);
createInterface({ input: process.stdin }).on("line", () => console.log(`${Math.min(...rounds)} 0`));
const pause = () => new Promise((done) => setTimeout(done, 10));

async function serve(adapter) {
  const http = createServer();
  const server = new Server(http, { adapter: adapter(), pingTimeout: hour });
  server.on("connection", (socket) => socket.join("show"));
  await once(http.listen(0, "127.0.0.1"), "listening");
  return { server, url: `http://127.0.0.1:${http.address().port}` };
}

await Promise.all(
  adapters.map(async (adapter, i) => {
    const [near, far] = [await serve(adapter), await serve(adapter)];
    const client = io(far.url, { transports: ["websocket"], timeout: hour });
    let greeted = false;
    client.on("hello", () => (greeted = true));
    for (; !greeted; await pause()) near.server.to("show").emit("hello"); // until the far one listens
    client.on("sold", (n) => assert.equal(n, ++rounds[i]));
    for (let n = 1; ; n++) {
      near.server.to("show").emit("sold", n);
      while (rounds[i] < n) await pause();
    }
  }),
);
