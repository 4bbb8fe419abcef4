// Connections to the proxy. The proxy sees a command through nodes' failures, and this through the proxy's own.
import { setTimeout as sleep } from "node:timers/promises";
import slotOf from "cluster-key-slot";
import { Redis } from "ioredis";

/** The command is wrong or not allowed. This call changed nothing. */
export class Refused extends Error {}

/** The changes after a cursor are no longer kept. List the keys again. */
export class Trimmed extends Refused {}

/** A read got no answer in time. */
export class Unavailable extends Error {}

// Replies come in order, so a command whose group waits holds up all behind it. A group is a range of slots,
// so each of 64 ranges has a connection. One for each command would not survive a burst (journal 141).
const SLOTS = 16384, RANGES = 64;

export class Connections {
  /** @type {Redis[]} those of the ranges, and then those of CHANGES, which blocks */
  #connections = [];
  /** @type {Set<number>} */
  #blocked = new Set();
  #closed = false;
  #connect;
  #timeoutMs;

  /** @param {string} url @param {number} timeoutMs @param {object} options */
  constructor(url, timeoutMs, options) {
    this.#timeoutMs = timeoutMs;
    this.#connect = () => new Redis(url, {
      ...options, commandTimeout: timeoutMs, maxRetriesPerRequest: 0, retryStrategy: null, enableReadyCheck: false,
    }).on("error", () => {}); // the command gets the error too
  }

  close() {
    this.#closed = true;
    this.#connections.forEach((connection) => connection.disconnect());
  }

  /**
   * Sends a command that is safe to repeat, until it is answered or the time is up.
   * @param {string} name @param {(string | number)[]} args @returns {Promise<any>}
   */
  async ask(name, ...args) {
    const deadline = performance.now() + this.#timeoutMs;
    for (let first = true; ; first = false) {
      if (this.#closed) throw new (first ? Refused : Unavailable)("the client is closed");
      let problem;
      try {
        const reply = await this.#send(name, args);
        if (!["REQ", "CANCEL"].includes(name) || settles(reply)) return reply;
        problem = String(reply.at(-1));
      } catch (e) {
        const error = /** @type {Error} */ (e), replied = error.name === "ReplyError";
        problem = replied ? error.message : `no answer from the proxy: ${error.message}`;
        if (problem.startsWith("TRIMMED")) throw new Trimmed(problem);
        if (replied && !/^(NOTREADY|REFUSED)/.test(problem)) {
          // An error speaks only for its own attempt, and EXPIRED not even for that.
          const certain = first && !problem.startsWith("EXPIRED");
          throw new (certain ? Refused : Unavailable)(problem);
        }
      }
      if (performance.now() >= deadline) throw new Unavailable(problem);
      await sleep(Math.random() * 100);
    }
  }

  /** @param {string} name @param {(string | number)[]} args @returns {Promise<any>} */
  async #send(name, args) {
    const place = name === "CHANGES" ? this.#block() : Math.floor(slotOf(keyOf([name, ...args])) * RANGES / SLOTS);
    if (this.#connections[place]?.status === "end") delete this.#connections[place];
    const connection = this.#connections[place] ??= this.#connect();
    try {
      return await connection.call(name, args);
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
    let place = RANGES;
    while (this.#blocked.has(place)) place++;
    this.#blocked.add(place);
    return place;
  }
}

/**
 * Returns a command's first key. It only chooses a connection, so a wrong guess does no harm.
 * @param {(string | number)[]} words @returns {string}
 */
function keyOf(words) {
  const name = String(words[0]).toUpperCase();
  if (name === "REQ") return keyOf(words.slice(2));
  if (name.startsWith("EVAL") || name === "SCANV" || words[1] === "THEN") return String(words[3]);
  return String(words[name === "TXN" || name === "MSETEX" ? 2 : 1]);
}

/** @param {unknown[]} verdict */
function settles(verdict) {
  const result = verdict.at(-1);
  const lacksReply = result instanceof Error && result.message.startsWith("COMMITTED");
  return verdict[0] !== "unknown" && !lacksReply;
}
