// The latest term that each group is known to have had, for SINCE.
import { Refused, slotOfKey } from "./connection.mjs";

/** @typedef {{group: number, term: number}} Term */

export const TOO_OLD = "the proxy is too old to say who won; upgrade it";

/** Ends an ID in place of a prefix that is not known. Servers refuse such a word. */
const UNLEARNED = "{}";

/** Returns an ID as the client's own proxy takes it. @template {string | undefined} ID @param {ID} id */
export function forProxy(id) {
  return typeof id === "string" && id.endsWith(UNLEARNED) ? id.slice(0, -UNLEARNED.length) : id;
}

export class Terms {
  /** That of the keys, behind `proxy --tag`. */
  prefix = UNLEARNED;
  /** @type {Map<number, number>} by slot, as LOCATE has said */
  #groups = new Map();
  /** @type {Map<number | undefined, number>} by group */
  #terms = new Map();
  #proxy;

  /** @param {import("./connection.mjs").Connections} proxy */
  constructor(proxy) {
    this.#proxy = proxy;
  }

  /** Returns that of a key's group, or 0. @param {string} key */
  of(key) {
    return this.#terms.get(this.#groups.get(slotOfKey(key))) ?? 0;
  }

  /** Asks the proxy first. @param {string} key @param {number} deadline */
  async locate(key, deadline) {
    try {
      const [group, term, , , prefix] = await this.#proxy.askUntil(deadline, "LOCATE", [key, "PREFIX"]);
      this.prefix = prefix;
      this.#groups.set(slotOfKey(key), group);
      this.note(key, { group, term });
    } catch (e) {
      // The write will be refused too, in its own words. But a refused login ends the connection, which would leave the write unknown.
      if (!(e instanceof Refused && e.message.startsWith("ERR"))) throw e;
      if (e.message.startsWith("ERR wrong number")) throw new Refused(TOO_OLD); // it lacks the option
    }
    return this.of(key);
  }

  /** Takes the position of a write to a key. @param {string} key @param {Term} position */
  note(key, { group, term }) {
    const slot = slotOfKey(key);
    if (this.#groups.get(slot) !== group) this.#groups.delete(slot);
    this.#terms.set(group, Math.max(term, this.#terms.get(group) ?? 0));
  }
}
