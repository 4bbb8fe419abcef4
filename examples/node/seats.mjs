// Holds, confirms and releases seats with ioredis.
//
//     npm ci && node seats.mjs 127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import Redis from "ioredis";

const HOLD_MS = 600_000;

// A UUIDv7: the time, and then the random part of a UUIDv4.
function requestId() {
  const time = Date.now().toString(16).padStart(12, "0");
  return `${time.slice(0, 8)}-${time.slice(8)}-7${randomUUID().slice(15)}`;
}

// The write may or may not take effect. Send it again with this ID, or CANCEL it.
class Unknown extends Error {
  constructor(id) {
    super(`the outcome of ${id} is unknown`);
    this.id = id;
  }
}

class Seats {
  constructor(addrs) {
    this.nodes = addrs.map((addr) => ({ addr, idle: [] }));
    this.turn = Math.floor(Math.random() * addrs.length);
  }

  // Replies on a connection come in order. So each command has one to itself, and one that
  // has failed is closed: a write that waits for its group would hold up all behind it.
  async call({ addr, idle }, command) {
    const options = { commandTimeout: 1000, maxRetriesPerRequest: 0, lazyConnect: true };
    const conn = idle.pop() ?? new Redis(`redis://${addr}`, options).on("error", () => {});
    try {
      const reply = await conn.call(...command);
      idle.push(conn);
      return reply;
    } catch (e) {
      conn.disconnect();
      throw e;
    }
  }

  // Tries one node after another until one knows. Returns null if time runs out.
  async ask(...command) {
    for (const deadline = Date.now() + 10_000; Date.now() < deadline; await sleep(Math.random() * 100)) {
      const turn = this.turn;
      try {
        const reply = await this.call(this.nodes[turn % this.nodes.length], command);
        if (command[0] !== "REQ" || reply[0] !== "unknown") return reply;
      } catch (e) {
        if (e.name === "ReplyError" && !/^(REFUSED|NOTREADY)/.test(e.message)) throw e;
      }
      if (this.turn === turn) this.turn++; // unless another request has moved on already
    }
    return null;
  }

  // Returns whether the write got its way. Every attempt has the same ID.
  async write(command, id = requestId()) {
    const verdict = await this.ask("REQ", id, ...command);
    if (verdict === null) throw new Unknown(id);
    if (verdict[1] === "no-room") throw new Error("OOM no room for more outcomes; try later, with a new ID");
    if (verdict[0] === "not-applied") return false; // somebody has cancelled the ID
    const result = verdict[5];
    if (result instanceof Error) throw result; // such as OOM; nothing was changed
    return result === "OK" || result === 1;
  }

  hold(seats, buyer) {
    const pairs = seats.flatMap((seat) => [seat, `held:${buyer}`]);
    return this.write(["MSETEX", seats.length, ...pairs, "NX", "PX", HOLD_MS]);
  }

  confirm(seat, buyer) {
    return this.write(["SET", seat, `sold:${buyer}`, "IFEQ", `held:${buyer}`]);
  }

  release(seat, buyer) {
    return this.write(["DELIFEQ", seat, `held:${buyer}`]);
  }

  async look(seats) {
    const values = await this.ask("MGET", ...seats);
    if (values === null) throw new Error("no node could serve the read");
    return values.map((value) => value ?? "free");
  }

  close() {
    for (const conn of this.nodes.flatMap((node) => node.idle)) conn.disconnect();
  }
}

const seats = new Seats((process.argv[2] ?? "127.0.0.1:7400").split(","));
const section = requestId(); // a new one for each run
const [a1, a2] = [`{${section}}:1`, `{${section}}:2`];
const say = (what, won) => console.log(`${what}:`, won ? "yes" : "no");
say("ann holds two seats", await seats.hold([a1, a2], "ann"));
say("bob holds the second", await seats.hold([a2], "bob"));
say("ann buys the first", await seats.confirm(a1, "ann"));
say("ann lets the second go", await seats.release(a2, "ann"));
console.log("seats:", ...(await seats.look([a1, a2])));
seats.close();
