// Connections to the proxy. The proxy sees a command through nodes' failures, and this through the proxy's own.
import { setTimeout as sleep } from "node:timers/promises";
import slotOf from "cluster-key-slot";
import { Redis } from "ioredis";
import { callInFrame } from "./frames.mjs";
import { decode, encode } from "./text.mjs";

/** The command is wrong or not allowed. This call changed nothing. */
export class Refused extends Error {}

/** The changes after a cursor are no longer kept. List the keys again. */
export class Trimmed extends Refused {}

/** A read got no answer in time. */
export class Unavailable extends Error {}

/** Every attempt of a write was answered, and none was executed. */
export class Unexecuted extends Unavailable {}

// Replies come in order, so a command whose group waits holds up all behind it. A connection therefore serves one
// group, within one of 64 ranges of slots. One for each command would not survive a burst (journal 141).
const SLOTS = 16384, RANGES = 64;
const CART_LISTS = 16; // the tags of the carts' records
const MAY_BLOCK = new Set("CHANGES XREAD XREADGROUP BLPOP BRPOP BLMPOP BLMOVE BRPOPLPUSH BZPOPMIN BZPOPMAX BZMPOP".split(" "));
/** @type {Record<string, number>} */
const KEY_AT = { TXN: 2, MSETEX: 2, XGROUP: 2, BITOP: 2, LMPOP: 2, ZMPOP: 2, EVAL: 3, EVALSHA: 3, SCANV: 3, BLMPOP: 3, BZMPOP: 3 };
const LONGEST_WAIT_MS = 5000; // for which the server lets a write with an ID block
const LONGEST_POLL_MS = 60_000; // for which it lets CHANGES and CART WAIT block
const FOREVER_MS = 2 ** 30;

export class Connections {
  /** @type {Redis[]} those of the slots, and then those of CART WAIT and CHANGES, which block */
  #connections = [];
  /** @type {Promise<number> | undefined} */
  #groups;
  /** @type {Set<number>} */
  #blocked = new Set();
  /** @type {WeakSet<Redis>} those whose verdicts say who won */
  #greeted = new WeakSet();
  #closed = false;
  #connect;
  #timeoutMs;

  /** @param {string} url @param {number} timeoutMs @param {object} options */
  constructor(url, timeoutMs, options) {
    this.#timeoutMs = timeoutMs;
    const forced = {
      commandTimeout: timeoutMs, maxRetriesPerRequest: 0, retryStrategy: null, enableReadyCheck: false,
      stringNumbers: false, keyPrefix: "", // "0" would win, and only reads would get the prefix
    };
    // The URL can have options too, and ioredis takes each from the first argument that has it.
    this.#connect = () => new Redis(/** @type {any} */ (forced), url, options).on("error", () => {}); // the command gets the error too
  }

  close() {
    this.#closed = true;
    this.#connections.forEach((connection) => connection.disconnect());
  }

  get closed() {
    return this.#closed;
  }

  /** For how long the package's own CHANGES and CART WAIT block. That fits within the timeout. */
  get ownPollMs() {
    return Math.min(1000, Math.ceil(this.#timeoutMs / 2));
  }

  /** Returns until when a call that begins now is tried. */
  deadline() {
    return performance.now() + this.#timeoutMs;
  }

  /** @param {string} name @param {(string | number)[]} args @returns {Promise<any>} */
  ask(name, ...args) {
    return this.askUntil(this.deadline(), name, args);
  }

  /**
   * Sends a command that is safe to repeat, until it is answered or the time is up.
   * @param {number} deadline @param {string} name @param {(string | number)[]} args @param {(string | number)[]} resend @returns {Promise<any>}
   */
  async askUntil(deadline, name, args, resend = args) {
    const writes = name === "REQ" || name === "CANCEL", passing = writes ? /^(NOTREADY|REFUSED)/ : /^(NOTREADY|REFUSED|OOM|COPYREFUSED|UNKNOWN)/;
    const command = innerOf([name, ...args]), waitMs = waitOf(command, this.ownPollMs);
    for (let first = true, unexecuted = writes; ; first = false) {
      if (this.#closed) throw new (first ? Refused : Unavailable)("the client is closed");
      const words = encodeAll(first ? args : resend);
      let problem;
      try {
        const place = await this.#placeFor(command, waitMs);
        const reply = await this.#send(place, name, words, waitMs);
        if (!writes || settles(reply)) return reply;
        problem = String(reply[5] ?? reply[1]);
      } catch (e) {
        const error = /** @type {Error} */ (e), replied = error.name === "ReplyError";
        problem = replied ? error.message : `no answer from the proxy: ${error.message}`;
        if (problem.startsWith("TRIMMED")) throw new Trimmed(problem);
        if (replied && !passing.test(problem)) {
          // An error speaks only for its own attempt, and these two not even for that.
          const certain = first && !/^(EXPIRED|COMMITTED)/.test(problem);
          throw new (certain ? Refused : Unavailable)(problem);
        }
      }
      unexecuted &&= problem.startsWith("NOTREADY");
      if (performance.now() >= deadline + waitMs) throw new (unexecuted ? Unexecuted : Unavailable)(problem);
      await sleep(Math.random() * 100);
    }
  }

  /** @param {(string | number)[]} words @param {number} waitMs */
  #placeFor(words, waitMs) {
    const [name, verb, cart] = words;
    if (MAY_BLOCK.has(String(name)) || waitMs) return this.#block();
    // The waits of one connection run side by side, so a slow one delays only the replies of others.
    return name === "CART" && verb === "WAIT" ? RANGES + SLOTS + listOf(cart) : this.#placeOf(keyOf(words));
  }

  /** @param {string} key */
  async #placeOf(key) {
    this.#groups ??= this.#send(0, "TOPOLOGY", []).then((text) => JSON.parse(text).groups.length).catch((e) => {
      this.#groups = undefined;
      throw e;
    });
    const share = slotOfKey(key) / SLOTS;
    return Math.floor(share * RANGES) + Math.floor(share * await this.#groups); // the sum changes wherever either does
  }

  /** @param {number} place @param {string} name @param {(string | number | Buffer)[]} words @returns {Promise<any>} */
  async #send(place, name, words, waitMs = 0) {
    if (this.#closed) throw new Error("the client is closed");
    if (this.#connections[place]?.status === "end") delete this.#connections[place];
    const connection = this.#connections[place] ??= this.#connect();
    connection.options.commandTimeout = this.#timeoutMs + waitMs; // a command that may block has the connection to itself
    if (!this.#greeted.has(connection)) {
      this.#greeted.add(connection);
      callInFrame(connection, "CLIENT", ["SETINFO", "WON", "yes"]).catch(() => this.#greeted.delete(connection));
    }
    try {
      const reply = await callInFrame(connection, name, words);
      return name === "SEATMAP" ? reply : decode(reply); // bits are not text
    } catch (e) {
      const broken = /** @type {Error} */ (e).name !== "ReplyError";
      if (broken && this.#connections[place] === connection) {
        delete this.#connections[place];
        connection.disconnect();
      }
      throw e;
    } finally {
      this.#blocked.delete(place);
    }
  }

  /** Takes the place of a connection that no other command uses. */
  #block() {
    let place = RANGES + SLOTS + CART_LISTS;
    while (this.#blocked.has(place)) place++;
    this.#blocked.add(place);
    return place;
  }
}

/** @param {(string | number)[]} args */
function encodeAll(args) {
  const words = args.map(encode).filter((word) => word !== null && word !== undefined);
  if (words.length < args.length) throw new Refused("an argument is missing, or has half of a surrogate pair");
  return words;
}

/** @param {string} key @returns {number} */
export function slotOfKey(key) {
  const bytes = encode(key);
  return slotOf(Buffer.isBuffer(bytes) ? bytes : Buffer.from(String(bytes)));
}

/**
 * Returns a command without its prefixes, and with its name in upper case.
 * @param {(string | number)[]} words @returns {(string | number)[]}
 */
function innerOf(words) {
  const name = String(words[0]).toUpperCase();
  return name === "REQ" || name === "ONCE" || name === "SINCE" ? innerOf(words.slice(2)) : [name, ...words.slice(1)];
}

/**
 * Returns for how long a command may block, on top of the timeout.
 * @param {(string | number)[]} words @param {number} ownPollMs
 */
function waitOf(words, ownPollMs) {
  const name = String(words[0]);
  const pollOf = (/** @type {number} */ ms) => ms > ownPollMs ? Math.min(ms, LONGEST_POLL_MS) : 0;
  if (name === "CART" && /^wait$/i.test(String(words[1]))) return pollOf(Number(words[3]));
  if (name === "CHANGES") {
    const block = words.findIndex((word, at) => at > 2 && /^block$/i.test(String(word)));
    return block < 0 ? 0 : pollOf(Number(words[block + 1]) || LONGEST_POLL_MS);
  }
  if (!MAY_BLOCK.has(name)) return 0;
  if (!name.startsWith("XREAD")) return LONGEST_WAIT_MS;
  for (let at = 1; at < words.length; at++) {
    const option = String(words[at]).toUpperCase();
    if (option === "STREAMS") break;
    if (option === "GROUP") at += 2;
    if (option === "BLOCK") return Math.min(Math.abs(Number(words[at + 1])) || FOREVER_MS, name === "XREAD" ? FOREVER_MS : LONGEST_WAIT_MS);
  }
  return 0;
}

/**
 * Returns a command's first key.
 * @param {(string | number)[]} command @returns {string}
 */
export function keyOf(command) {
  const words = innerOf(command), name = String(words[0]);
  if (name === "CART") return `{carts:${listOf(words[2])}}`;
  if (name === "XREADGROUP") return String(words[words.findIndex((word, at) => at > 3 && /^streams$/i.test(String(word))) + 1]);
  return String(words[name === "TXN" && /^then$/i.test(String(words[1])) ? 3 : KEY_AT[name] ?? 1]);
}

/** @param {string | number} cart */
function listOf(cart) {
  return Buffer.from(String(cart)).reduce((sum, byte) => sum + byte, 0) % CART_LISTS;
}

/** @param {unknown[]} verdict */
function settles(verdict) {
  const result = verdict[5];
  const lacksReply = result instanceof Error && result.message.startsWith("COMMITTED");
  return verdict[0] !== "unknown" && !lacksReply;
}
