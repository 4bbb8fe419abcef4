// Seats, pools, carts and the feed of a Verdict cluster, through `verdict proxy`. See docs/gateways.md.
import { Connections, Refused, Trimmed, Unavailable, Unexecuted, keyOf, slotOfKey } from "./connection.mjs";
import { newId } from "./id.mjs";
import { TOO_OLD, Terms, forProxy } from "./terms.mjs";

export { once } from "./adapter.mjs";
export { Refused, Trimmed, Unavailable, newId };

/**
 * The write is durable, and `result` is its reply. If that is an error, it is in `error`, and nothing changed.
 * `won` is the server's word that the write's conditions held. A script has won unless it returned null or 0, whatever it wrote.
 * @typedef {{status: "committed", id: string, won: boolean, result: unknown, error: string | null, position: Position}} Committed
 */
/**
 * No attempt so far has taken effect, or ever will.
 * @typedef {{status: "not-applied", id: string, won: false, reason: string}} NotApplied
 */
/**
 * The write may have taken effect, or may yet. Send it again with this ID, or cancel it.
 * If `reason` begins with EXPIRED, it is too late for either: read the key.
 * Give `since` with the ID. It then gets EXPIRED if a restore may have lost the write, whatever any clock said.
 * @typedef {{status: "unknown", id: string, won: null, reason: string, since: number}} Unknown
 */
/** @typedef {Committed | NotApplied | Unknown} Outcome */
/** @typedef {{group: number, term: number, index: number, offset: number}} Position */
/** @typedef {string | string[]} Seats */
/** @typedef {{id?: string, since?: number}} WriteOptions */
/** @typedef {"sold" | "void" | "refunded" | "pending"} CartState */
/** @typedef {{kind: "set" | "del" | "expired", key: string, value: string | null, version: number}} Change */
/** @typedef {{changes: Change[], cursor: string}} Page */

/** A client of `verdict proxy`, for a whole process. Each write takes an `id` from `newId`, for callers that store it first. */
export class Verdict {
  #proxy;
  #terms;
  #blockMs;

  /**
   * A command is tried for `timeoutMs`, and its last attempt may take as long again. `redis` goes to ioredis.
   * @param {string} url redis://…, rediss://… or a socket's path
   * @param {{timeoutMs?: number, redis?: object}} options
   */
  constructor(url = "redis://127.0.0.1:6379", { timeoutMs = 5000, redis = {} } = {}) {
    this.#proxy = new Connections(url, timeoutMs, redis);
    this.#terms = new Terms(this.#proxy);
    this.#blockMs = this.#proxy.ownPollMs;
  }

  close() {
    this.#proxy.close();
  }

  /**
   * Makes any write, which takes effect at most once for its ID.
   * @param {(string | number)[]} command @param {WriteOptions} options @returns {Promise<Outcome>}
   */
  async write(command, { id, since } = {}) {
    id = forProxy(id);
    const deadline = this.#proxy.deadline(), write = resendable(command), hasSince = /^since$/i.test(String(write[0]));
    const key = keyOf(write), wasOpen = !this.#proxy.closed;
    let known;
    try {
      const latest = this.#terms.of(key) || await this.#terms.locate(key, deadline);
      known = hasSince ? 0 : since || latest;
      if (wasOpen && this.#proxy.closed) throw new Unavailable("the client is closed"); // a call that has begun gets an outcome
    } catch (e) {
      if (!(e instanceof Unavailable)) throw e;
      if (id || this.#proxy.closed) return this.#unknown(id || newId(), e.message, since ?? 0);
      return { status: "not-applied", id: newId(), won: false, reason: "not-ready" };
    }
    for (;;) {
      // Resends have SINCE, so that none runs anew after a restore. A first attempt needs none, and the proxy bundles those without.
      const used = id || newId(), resend = [used, ...sinceOf(known), ...write];
      const outcome = await this.#settle(used, known, this.#proxy.askUntil(deadline, "REQ", since ? resend : [used, ...write], resend), !id);
      if (outcome.status === "committed") this.#terms.note(key, outcome.position);
      // A write that waits too long is cancelled. An ID that nobody has stored can be replaced.
      if (id || outcome.status !== "not-applied" || outcome.reason !== "cancelled" || performance.now() >= deadline) return outcome;
    }
  }

  /**
   * Makes the ID of a write to `key` void, unless that has committed.
   * @param {string} key @param {string} id @param {{since?: number}} options
   */
  cancel(key, id, { since = 0 } = {}) {
    id = forProxy(id);
    return this.#settle(id, since, this.#proxy.ask("CANCEL", key, id, ...sinceOf(since)));
  }

  /**
   * Takes the attempts of a REQ or a CANCEL. An ID is fresh if nobody else can have sent it.
   * @param {string} id @param {number} since @param {Promise<any>} attempts @returns {Promise<Outcome>}
   */
  async #settle(id, since, attempts, fresh = false) {
    try {
      const verdict = await attempts;
      if (verdict[0] === "not-applied") return { status: "not-applied", id, won: false, reason: verdict[1] };
      const [, group, term, index, offset, reply, won] = verdict;
      if (won === undefined) throw new Unavailable(TOO_OLD);
      const [result, error] = reply instanceof Error ? [null, reply.message] : [reply, null];
      return { status: "committed", id, won: won === 1, result, error, position: { group, term, index, offset } };
    } catch (e) {
      if (fresh && e instanceof Unexecuted) return { status: "not-applied", id, won: false, reason: "not-ready" };
      if (e instanceof Unavailable) return this.#unknown(id, e.message, since);
      throw e;
    }
  }

  /**
   * The prefix leads CANCEL to the write's group at any server.
   * @param {string} id @param {string} reason @param {number} since @returns {Unknown}
   */
  #unknown(id, reason, since) {
    return { status: "unknown", id: id.includes("{") ? id : id + this.#terms.prefix, won: null, reason, since };
  }

  /**
   * Makes any read, and returns its reply.
   * @param {(string | number)[]} command @returns {Promise<any>}
   */
  read(command) {
    return this.#proxy.ask("ONCE", newId(), ...command); // so that a write, given by mistake, is not repeated
  }

  /**
   * Reads keys. Those of one tag are read at one instant.
   * @param {string[]} keys @returns {Promise<(string | null)[]>}
   */
  async get(...keys) {
    // One MGET over several slots would hold up its connection for as long as any of their groups is down.
    /** @type {Map<number, number[]>} */
    const bySlot = new Map();
    keys.map(slotOfKey).forEach((slot, i) => bySlot.get(slot)?.push(i) ?? bySlot.set(slot, [i]));
    const values = new Array(keys.length);
    await Promise.all([...bySlot.values()].map(async (indexes) => {
      const found = await this.#proxy.ask("MGET", ...indexes.map((i) => keys[i]));
      indexes.forEach((i, at) => (values[i] = found[at]));
    }));
    return values;
  }

  /**
   * Returns the time that a key has left: -1 if it does not expire, and -2 if it is absent.
   * @param {string} key @returns {Promise<number>}
   */
  ttlMs(key) {
    return this.#proxy.ask("PTTL", key);
  }

  // The calls on seats send the commands that docs/gateways.md names, so that any language can resume an ID.

  /**
   * Takes seats of one tag, if all are free.
   * @param {Seats} seats @param {string} token @param {number} ttlMs @param {WriteOptions} [options]
   */
  hold(seats, token, ttlMs, options) {
    seats = each(seats);
    const forAny = ["MSETEX", seats.length, ...seats.flatMap((seat) => [seat, token]), "NX", "PX", ttlMs];
    return this.#call(seats.length === 1 ? ["SET", ...forAny.slice(2)] : forAny, forAny, options);
  }

  /**
   * Is `hold` for a crowded show. It reads first, and if a seat is taken it is not applied, with the reason "taken".
   * It takes no ID, since a write that is resumed could see its own hold. After "unknown", call `hold` with the outcome's ID.
   * @param {Seats} seats @param {string} token @param {number} ttlMs @returns {Promise<Outcome>}
   */
  async tryHold(seats, token, ttlMs) {
    seats = each(seats);
    const reason = await this.#proxy.ask("EXISTS", ...seats).then((taken) => taken && "taken", (e) => {
      if (e instanceof Unavailable) return "not-ready";
      throw e;
    });
    return reason ? { status: "not-applied", id: newId(), won: false, reason } : this.hold(seats, token, ttlMs);
  }

  /**
   * Takes so many adjacent free seats, in the first of `rows` that has them. The result is their keys.
   * The row "A:1-24" is the keys from prefix + "A:1" to prefix + "A:24". The prefix has a whole {tag}.
   * @param {string} prefix @param {Seats} rows @param {string} token @param {number} seats @param {number} ttlMs @param {WriteOptions} [options]
   */
  holdBest(prefix, rows, token, seats, ttlMs, options) {
    return this.write(["HOLDBEST", prefix, token, seats, "PX", ttlMs, ...each(rows)], options);
  }

  /**
   * Returns a bit for each seat of those rows, the highest of each byte first. It is 1 if the seat is taken.
   * @param {string} prefix @param {Seats} rows @returns {Promise<Uint8Array>}
   */
  seatMap(prefix, rows) {
    return this.#proxy.ask("SEATMAP", prefix, ...each(rows));
  }

  /**
   * Counts the free seats of those rows.
   * @param {string} prefix @param {Seats} rows @returns {Promise<number>}
   */
  seatsLeft(prefix, rows) {
    return this.#proxy.ask("SEATSLEFT", prefix, ...each(rows));
  }

  /**
   * Gives seats of one tag a new time to live, if `token` holds them all.
   * @param {Seats} seats @param {string} token @param {number} ttlMs @param {WriteOptions} [options]
   */
  async extend(seats, token, ttlMs, options) {
    if (ttlMs <= 0) throw new Refused("a time to live must be above 0"); // PEXPIRE would free them
    seats = each(seats);
    return this.#call(ifHeld(seats, token, "PEXPIRE", ttlMs), ifHeld(seats, token, "SET", token, "PX", ttlMs), options);
  }

  /**
   * Gives seats of one tag the value `sold` for good, if `token` holds them all.
   * @param {Seats} seats @param {string} token @param {string} sold @param {WriteOptions} [options]
   */
  confirm(seats, token, sold, options) {
    seats = each(seats);
    const forAny = ifHeld(seats, token, "SET", sold);
    return this.#call(seats.length === 1 ? ["SET", seats[0], sold, "IFEQ", token] : forAny, forAny, options);
  }

  /**
   * Frees seats of one tag, if `token` holds them all.
   * @param {Seats} seats @param {string} token @param {WriteOptions} [options]
   */
  release(seats, token, options) {
    seats = each(seats);
    const forAny = ifHeld(seats, token, "DEL");
    return this.#call(seats.length === 1 ? ["DELIFEQ", seats[0], token] : forAny, forAny, options);
  }

  /**
   * `earlier` is what release 0.1.0 sent. After IDREUSED, the ID has its outcome, so that cannot be executed.
   * @param {(string | number)[]} command @param {(string | number)[]} earlier @param {WriteOptions} [options] @returns {Promise<Outcome>}
   */
  async #call(command, earlier, options) {
    try {
      const outcome = await this.write(command, options);
      if (outcome.status !== "unknown" || !outcome.reason.startsWith("IDREUSED")) return outcome;
    } catch (e) {
      if (!(e instanceof Refused && e.message.startsWith("IDREUSED"))) throw e;
    }
    return this.write(earlier, options);
  }

  /**
   * Creates a pool, or changes its limit.
   * @param {string} pool @param {number} limit @param {WriteOptions} [options]
   */
  setPoolLimit(pool, limit, options) {
    return this.write(["POOLLIMIT", pool, limit], options);
  }

  /**
   * Makes, resizes or extends a hold on a pool. With `limit`, it creates a pool that is absent.
   * @param {string} pool @param {string} token @param {number} units @param {number} ttlMs @param {WriteOptions & {limit?: number}} options
   */
  reserve(pool, token, units, ttlMs, { limit, ...options } = {}) {
    return this.write(["RESERVE", pool, token, units, "PX", ttlMs, ...(limit === undefined ? [] : ["LIMIT", limit])], options);
  }

  /**
   * Sells the units that `token` holds. The result is their number.
   * @param {string} pool @param {string} token @param {WriteOptions} [options]
   */
  claim(pool, token, options) {
    return this.write(["CLAIM", pool, token], options);
  }

  /**
   * Returns the units that `token` holds. The result is their number.
   * @param {string} pool @param {string} token @param {WriteOptions} [options]
   */
  unreserve(pool, token, options) {
    return this.write(["UNRESERVE", pool, token], options);
  }

  /**
   * Takes back sold units. The result is how many.
   * @param {string} pool @param {number} units @param {WriteOptions} [options]
   */
  refund(pool, units, options) {
    return this.write(["REFUND", pool, units], options);
  }

  /** @param {string} pool @returns {Promise<{limit: number, sold: number, held: number} | null>} */
  async pool(pool) {
    const reply = await this.#proxy.ask("POOL", pool);
    return reply && { limit: reply[0], sold: reply[1], held: reply[2] };
  }

  /**
   * Returns the keys that begin with `prefix`, which has a whole {tag}. With the changes after its cursor, they give a true map.
   * @param {string} prefix @returns {Promise<Page>}
   */
  async listing(prefix) {
    const pattern = prefix.replace(/[\\*?[]/g, "\\$&") + "*";
    /** @type {Change[]} */
    const changes = [];
    let position = "0", cursor;
    do {
      const page = await this.#proxy.ask("SCANV", position, "MATCH", pattern);
      position = page[0];
      cursor ??= page[1];
      for (const [key, value, version] of page[2]) changes.push({ kind: "set", key, value, version });
    } while (position !== "0");
    return { changes, cursor };
  }

  /**
   * Returns the next changes to those keys, in order. It waits up to a second for one.
   * @param {string} prefix @param {string} cursor @returns {Promise<Page>}
   */
  async changes(prefix, cursor) {
    const [next, rows] = await this.#proxy.ask("CHANGES", prefix, cursor, "BLOCK", this.#blockMs);
    const changes = [];
    for (const [kind, key, value, version] of rows) {
      if (key.startsWith(prefix)) changes.push({ kind, key, value, version });
    }
    return { changes, cursor: next };
  }

  /**
   * Yields a map of those keys, at once and whenever it has updated it. It waits out any outage.
   * @param {string} prefix @returns {AsyncGenerator<ReadonlyMap<string, string | null>>}
   */
  async *follow(prefix) {
    for (;;) {
      try {
        let page = await this.listing(prefix);
        const values = new Map(page.changes.map(({ key, value }) => [key, value]));
        const listed = new Map(page.changes.map(({ key, version }) => [key, version]));
        yield values;
        for (;;) {
          page = await this.changes(prefix, page.cursor);
          for (const { kind, key, value, version } of page.changes) {
            if (version < (listed.get(key) ?? 0)) continue; // the listing's later pages are newer than its cursor
            if (kind === "set") values.set(key, value);
            else values.delete(key);
          }
          if (page.changes.length) yield values;
        }
      } catch (e) {
        if (!(e instanceof Trimmed || e instanceof Unavailable)) throw e;
      }
    }
  }

  /**
   * Sells seats and pools' units of any tags, all or none. `cart` is the token of their holds, and serves one purchase.
   * Any gateway may repeat the call at any time, and should after "pending". `data` is the seller's own, of up to 16 KiB.
   * @param {string} cart @param {Seats} seats @param {Record<string, number> | Map<string, number>} units @param {{data?: string}} options
   */
  confirmCart(cart, seats, units = {}, { data = "" } = {}) {
    const pools = Symbol.iterator in units ? [...units] : Object.entries(units);
    return this.#beginCart("CONFIRM", cart, ["DATA", data, ...each(seats).flatMap((seat) => [seat, "seat"]), ...pools.flat()]);
  }

  /**
   * Frees all the seats and units of a sold cart, once. Repeat the call after "pending". A void cart stays void.
   * @param {string} cart
   */
  refundCart(cart) {
    return this.#beginCart("REFUND", cart, []);
  }

  /**
   * Waits for a cart's result, for up to the timeout. It changes nothing.
   * @param {string} cart
   */
  waitCart(cart) {
    return this.#awaitCart(cart, this.#proxy.deadline());
  }

  /**
   * Returns the data with which a cart was confirmed.
   * @param {string} cart @returns {Promise<string | null>}
   */
  cartData(cart) {
    return this.#proxy.ask("CART", "DATA", cart);
  }

  /**
   * @deprecated It does nothing: the cluster finishes carts.
   * @returns {Promise<Map<string, CartState>>}
   */
  async finishCarts() {
    return new Map();
  }

  /** @param {string} verb @param {string} cart @param {(string | number)[]} words @returns {Promise<CartState>} */
  async #beginCart(verb, cart, words) {
    const deadline = this.#proxy.deadline();
    const outcome = await this.write(["CART", verb, cart, ...words]);
    if (outcome.status !== "committed") return "pending";
    if (outcome.error?.startsWith("BADCART")) throw new Refused(outcome.error);
    if (outcome.error) return "pending";
    return this.#awaitCart(cart, deadline).catch((e) => {
      if (e instanceof Refused) return "pending"; // which would say that the call changed nothing
      throw e;
    });
  }

  /** @param {string} cart @param {number} deadline @returns {Promise<CartState>} */
  async #awaitCart(cart, deadline) {
    for (;;) {
      const state = await this.#proxy.askUntil(deadline, "CART", ["WAIT", cart, this.#blockMs]).catch((e) => {
        if (e instanceof Unavailable || e.message.startsWith("TORN")) return null;
        throw e;
      });
      if (state === null) return "pending";
      if (state !== "pending" || performance.now() >= deadline) return state;
    }
  }
}

/** @param {number} term */
function sinceOf(term) {
  return term ? ["SINCE", term] : [];
}

/** @param {Seats} seats */
function each(seats) {
  return typeof seats === "string" ? [seats] : [...seats];
}

/** @param {string[]} seats @param {string} token @param {string} verb @param {(string | number)[]} args */
function ifHeld(seats, token, verb, ...args) {
  return ["TXN", ...seats.flatMap((seat) => ["IF", seat, "EQ", token]), "THEN", ...seats.flatMap((seat) => [verb, seat, ...args])];
}

/**
 * Drops FAILFAST, with which a resend could be called not applied though an earlier attempt has committed.
 * @param {(string | number)[]} write @returns {(string | number)[]}
 */
function resendable(write) {
  const option = String(write[0]).toUpperCase();
  if (option === "SINCE") return [...write.slice(0, 2), ...resendable(write.slice(2))];
  return option === "FAILFAST" ? resendable(write.slice(1)) : write;
}
