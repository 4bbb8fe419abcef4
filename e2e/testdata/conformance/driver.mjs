// Makes the calls that e2e/driver_test.go describes.
import { createInterface } from "node:readline";
import { Refused, Verdict, newId } from "verdict-client";

const v = new Verdict(process.argv[2], { timeoutMs: Number(process.argv[3]) });
let shown = "none";

async function follow(prefix) {
  for await (const values of v.follow(prefix)) {
    shown = [...values.keys()].sort().map((key) => `${key}=${values.get(key)}`).join(" ");
  }
}

function stored(word) {
  const [id, since] = word?.split("/") ?? [];
  return { id, since: since && +since };
}

const calls = {
  id: newId,
  hold: (id, token, ms, ...seats) => v.hold(seats, token, +ms, { id }),
  holds: (token, ...seats) => Promise.all(seats.map((seat) => v.hold(seat, token, 600_000))).then((all) => all.map((o) => describe(o)[0]).join("")),
  get: (...keys) => v.get(...keys).then((values) => values.map(String).join(" ")),
  ttl: (key) => v.ttlMs(key).then(String),
  read: (...command) => v.read(command).then(String),
  order: (name, data, ...seats) => v.confirmCart(name, seats, {}, { data }),
  data: (name) => v.cartData(name),
  wait: (name) => v.waitCart(name),
  try: (token, ms, ...seats) => v.tryHold(seats, token, +ms),
  best: (id, token, n, ms, prefix, ...rows) => v.holdBest(prefix, rows, token, +n, +ms, { id }).then((o) => (o.won ? o.result.join(" ") : o)),
  bits: (prefix, ...rows) => v.seatMap(prefix, rows).then((bits) => bits.toString("hex")),
  left: (prefix, ...rows) => v.seatsLeft(prefix, rows).then(String),
  extend: (id, token, ms, seat) => v.extend(seat, token, +ms, { id }),
  confirm: (id, token, sold, seat) => v.confirm(seat, token, sold, { id }),
  release: (id, token, seat) => v.release(seat, token, { id }),
  limit: (id, pool, n) => v.setPoolLimit(pool, +n, { id }),
  reserve: (id, pool, token, n, ms, limit) => v.reserve(pool, token, +n, +ms, { id, limit: +limit }),
  claim: (id, pool, token) => v.claim(pool, token, { id }),
  unreserve: (id, pool, token) => v.unreserve(pool, token, { id }),
  refund: (id, pool, n) => v.refund(pool, +n, { id }),
  write: (id, ...command) => v.write(command, { id }),
  wins: (id, ...command) => v.write(command, { id }).then((o) => String(o.won)),
  incr: (id, key) => v.write(["INCRBY", key, 1], stored(id)),
  cancel: (id, key) => v.cancel(key, stored(id).id, stored(id)),
  pool: (pool) => v.pool(pool).then((p) => `${p.limit} ${p.sold} ${p.held}`),
  cart: (name, ...items) => {
    const units = items.map((item) => item.split("=")).filter(([, n]) => n).map(([pool, n]) => [pool, +n]);
    return v.confirmCart(name, items.filter((item) => !item.includes("=")), units.length % 2 ? new Map(units) : Object.fromEntries(units));
  },
  fail: (key, code) => v.write(["EVAL", "return {err=ARGV[1] .. ' to row B'}", 1, key, code]).then((o) => o.error),
  "refund-cart": (name) => v.refundCart(name),
  follow: (prefix) => follow(prefix) && "ok",
  map: () => shown,
};

function describe(o) {
  if (o.status === "committed") return o.error ? "failed" : o.won ? `won ${o.result === "OK" ? 1 : o.result}` : "lost";
  if (o.status === "not-applied") return `not-applied ${o.reason}`;
  return o.status === "unknown" ? `unknown ${o.id}` : o;
}

for await (const line of createInterface({ input: process.stdin })) {
  const [name, ...args] = line.split(" ").map((word) => (word === "-" ? undefined : word));
  try {
    console.log(describe(await calls[name](...args)));
  } catch (e) {
    if (!(e instanceof Refused)) throw e;
    console.log("refused");
  }
}
process.exit();
