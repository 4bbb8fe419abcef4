// A frame is the commands of one turn of the event loop, and then ECHO with a mark that is used once. They go in one write.
// Replies are passed on only when their frame's mark has come in its place.
// So a reply that is missing, repeated or left over from another call is never taken for a later call's.
import { randomUUID } from "node:crypto";

const FRAME = 256; // commands at most, since the first reply waits for the last
const NAME = randomUUID().slice(24);
let frames = 0;

/** @type {WeakMap<object, Frame>} the frame that each connection is filling */
const filling = new WeakMap();

/**
 * Is `callBuffer`. After an error that is no ReplyError, the connection must be closed.
 * @param {import("ioredis").Redis} connection @param {string} name @param {(string | number | Buffer)[]} words @returns {Promise<any>}
 */
export function callInFrame(connection, name, words) {
  let frame = filling.get(connection);
  if (!frame) filling.set(connection, (frame = new Frame(connection)));
  return frame.call(name, words);
}

class Frame {
  #mark = Buffer.from(`${NAME}:${++frames}`);
  /** @type {{reply?: unknown, resolve: (reply: unknown) => void, reject: (error: unknown) => void}[]} */
  #calls = [];
  #connection;
  #stream;
  #timer;

  /** @param {import("ioredis").Redis} connection */
  constructor(connection) {
    this.#connection = connection;
    this.#stream = connection.status === "ready" ? connection.stream : undefined;
    this.#stream?.cork();
    this.#timer = setImmediate(() => this.#end());
  }

  /** @param {string} name @param {(string | number | Buffer)[]} words */
  call(name, words) {
    return new Promise((resolve, reject) => {
      const call = { reply: /** @type {unknown} */ (undefined), resolve, reject };
      const keep = (/** @type {unknown} */ reply) => {
        call.reply = reply;
        if (this.#isMark(reply)) this.#fail(); // it has come early
      };
      this.#connection.callBuffer(name, words).then(keep, keep);
      if (this.#calls.push(call) === FRAME) this.#end();
    });
  }

  #end() {
    clearImmediate(this.#timer);
    filling.delete(this.#connection);
    this.#connection.callBuffer("ECHO", this.#mark).then((reply) => (this.#isMark(reply) ? this.#pass() : this.#fail()), (error) => {
      // A refused login fails all alike, and then it does not matter whose reply is whose.
      const alike = this.#calls.every(({ reply }) => reply instanceof Error && reply.message === error.message);
      this.#fail(alike || error.name !== "ReplyError" ? error : undefined);
    });
    this.#stream?.uncork();
  }

  /** @param {unknown} reply */
  #isMark(reply) {
    return Buffer.isBuffer(reply) && reply.equals(this.#mark);
  }

  #pass() {
    for (const { reply, resolve, reject } of this.#calls) {
      if (reply === undefined) reject(new Error("a reply has come out of turn"));
      else (reply instanceof Error ? reject : resolve)(reply);
    }
  }

  #fail(error = new Error("a reply belongs to another call")) {
    this.#calls.forEach(({ reject }) => reject(error));
  }
}
