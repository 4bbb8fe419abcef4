// Ann watches a seat, loses her connection, and sends the guide's transaction. Bob has taken the seat meanwhile.
// The arguments are a library, its settings in the guide, the node's port, and a request ID. It prints the seat's owner.
import { once } from "node:events";
import net from "node:net";
import { setTimeout } from "node:timers/promises";
import Redis from "ioredis";
import { createClient } from "redis";

const [library, settings, port, id] = process.argv.slice(2);
const options = new Function(`return {${settings}}`)();
const seat = `seat:${library}`;

const sockets = [];
const proxy = net.createServer((near) => {
  const far = net.connect(+port, "127.0.0.1");
  sockets.push(near.on("error", () => {}), far.on("error", () => {}));
  near.pipe(far).pipe(near);
});
await once(proxy.listen(0, "127.0.0.1"), "listening");
const address = { host: "127.0.0.1", port: proxy.address().port };

let send;
if (library === "ioredis") {
  const ann = new Redis({ ...address, ...options, commandTimeout: 30000 }).on("error", () => {});
  send = (...words) => ann.call(...words);
} else {
  const ann = await createClient({ ...options, socket: { ...address, ...options.socket } }).on("error", () => {}).connect();
  send = (...words) => ann.sendCommand(words);
}
const bob = new Redis(+port, "127.0.0.1");

await send("WATCH", seat);
await bob.set(seat, "bob");
sockets.forEach((socket) => socket.destroy());
await setTimeout(1000); // a library that reconnects has done so by now
await Promise.allSettled([["MULTI"], ["SET", seat, "ann"], ["REQ", id, "EXEC"]].map(async (words) => send(...words)));
console.log(await bob.get(seat));
process.exit();
