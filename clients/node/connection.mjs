// Connections to the proxy. The proxy sees a command through nodes' failures, and this through the proxy's own.
import { setTimeout as sleep } from "node:timers/promises";
import { Redis } from "ioredis";

/** The command is wrong or not allowed. This call changed nothing. */
export class Refused extends Error {}

/** The changes after a cursor are no longer kept. List the keys again. */
export class Trimmed extends Refused {}

/** A read got no answer in time. */
export class Unavailable extends Error {}

const MAX_IDLE = 1024;

export class Connections {
  /** @type {Redis[]} */
  #idle = [];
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
    for (const connection of this.#idle.splice(0)) connection.disconnect();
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

  /**
   * Each command has a connection to itself. Replies come in order, so one whose group waits would hold up all behind it.
   * @param {string} name @param {(string | number)[]} args @returns {Promise<any>}
   */
  async #send(name, args) {
    while (this.#idle.at(-1)?.status === "end") this.#idle.pop();
    const connection = this.#idle.pop() ?? this.#connect();
    let keep = false;
    try {
      const reply = await connection.call(name, args);
      keep = !this.#closed && this.#idle.length < MAX_IDLE;
      return reply;
    } finally {
      if (keep) this.#idle.push(connection);
      else connection.disconnect();
    }
  }
}

/** @param {unknown[]} verdict */
function settles(verdict) {
  const result = verdict.at(-1);
  const lacksReply = result instanceof Error && result.message.startsWith("COMMITTED");
  return verdict[0] !== "unknown" && !lacksReply;
}
