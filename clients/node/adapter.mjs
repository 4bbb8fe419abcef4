// Makes it safe for ioredis to resend writes: const r = once(new Redis(6400)). See docs/gateways.md for the errors.
import { ReplyError } from "ioredis";
import { newId } from "./id.mjs";

/** @typedef {import("ioredis").Command} Command */
/** @typedef {{socket?: object}} Watch the connection on which a WATCH was last sent */

const ADAPTED = Symbol("once");
const DISCARD = "*1\r\n$7\r\nDISCARD\r\n";

/**
 * Makes each call of `client` take effect at most once, however often `client` sends it, and returns `client`.
 * @template {import("ioredis").Redis} Client
 * @param {Client} client
 * @returns {Client}
 */
export function once(client) {
  if (client.isCluster || typeof client.sendCommand !== "function" || typeof client.defineCommand !== "function") {
    throw new TypeError("once takes a Redis of ioredis, and no Cluster: connect a plain client to the proxy, or to any node");
  }
  if (!adopt(client)) return client;
  const { sendCommand, duplicate } = client;
  /** @type {Watch[]} */
  let watches = [];
  client.sendCommand = (command, stream) => {
    if (adopt(command)) { // or it is being sent again
      const name = command.name.toLowerCase();
      if (name === "watch") watches.push(follow(command));
      else if (name !== "once") giveId(command, name === "exec" ? watches : []);
      if (name === "exec" || name === "discard" || (name === "unwatch" && !command.inTransaction)) watches = [];
    }
    return sendCommand.call(client, command, stream);
  };
  client.duplicate = /** @type {any} */ ((/** @type {any} */ options) => once(duplicate.call(client, options)));
  return client;
}

/** Returns true the first time that it is given an object. @param {any} object */
function adopt(object) {
  return !object[ADAPTED] && (object[ADAPTED] = true);
}

/** @param {Command} command */
function follow(command) {
  /** @type {Watch} */
  const watch = {};
  const { toWritable } = command;
  command.toWritable = (socket) => toWritable.call(command, (watch.socket = socket));
  return watch;
}

/**
 * Reads get an ID too. The server ignores it, and so no list of writes can be out of date.
 * @param {Command} command
 * @param {Watch[]} watches what an EXEC depends on
 */
function giveId(command, watches) {
  const { toWritable, resolve } = command;
  let id = ""; // dated when it is first sent, since it may wait long for a connection
  command.toWritable = (socket) => {
    // A watch dies with its connection, and ioredis would send the transaction on the next one without it.
    if (watches.some((watch) => id || watch.socket !== socket)) {
      command.resolve = id ? () => command.reject(new ReplyError(`UNKNOWN ${id}`)) : () => resolve(null);
      return DISCARD;
    }
    id ||= newId();
    return prefix(toWritable.call(command, socket), id);
  };
}

/** @param {string | Buffer} encoded a command in RESP @param {string} id */
function prefix(encoded, id) {
  const body = encoded.indexOf("\n") + 1;
  const head = `*${Number(encoded.slice(1, body).toString()) + 2}\r\n$4\r\nONCE\r\n$${id.length}\r\n${id}\r\n`;
  return typeof encoded === "string" ? head + encoded.slice(body) : Buffer.concat([Buffer.from(head), encoded.subarray(body)]);
}
