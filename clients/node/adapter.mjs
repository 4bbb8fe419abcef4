// Makes it safe for ioredis to resend writes: const r = once(new Redis(6400)). See docs/gateways.md for the errors.
//
// ioredis queues, resends and drops commands one by one, in many ways. But it asks each command for its bytes whenever it
// writes it, so every rule is checked there:
//
//  1. All copies of a command have one ID.
//  2. A command is not written once its caller has an answer, such as a timeout. If it has been, its connection is closed.
//  3. A transaction's commands are written only behind its own MULTI, and its EXEC only behind all of them.
//  4. An EXEC is written only on the connection that has its watches.
//  5. A read is not written after a later write has been, since it is made anew each time.
//
// A command that breaks a rule still needs a reply, so PING or DISCARD takes its place.
import { Command, ReplyError } from "ioredis";
import { newId } from "./id.mjs";

/** @typedef {import("node:net").Socket} Socket */
/** @typedef {{socket?: Socket}} Watch the connection on which a WATCH was first sent */
/** @typedef {{commands: Command[], written: number, writes: boolean, end?: Command, id?: string}} Transaction from MULTI on; `written` counts its latest copy, and `id` is its EXEC's once that is written */

const ADAPTED = Symbol("once");
const DISCARD = "*1\r\n$7\r\nDISCARD\r\n", PING = "*1\r\n$4\r\nPING\r\n";
const OVERTAKEN = "REFUSED this read was to be sent again after a later write, and might have seen that";
const ABORTED = "EXECABORT Transaction discarded because a part of it was lost or timed out";
const UNNAMED = "COPYREFUSED the connection was lost, and an earlier copy may have taken effect";
const UNPIPELINED = "MULTI needs a pipeline, as in multi().set(…).exec(): after a failure, nothing would tell which commands are the transaction's";
const READS = new Set(`
  get getv mget exists strlen ttl pttl touch type getrange substr expiretime pexpiretime pool hget hmget hexists hstrlen hlen
  hgetall hkeys hvals hscan hrandfield zcard zscore zmscore zrank zrevrank zscan zrandmember zcount zlexcount zrange zrevrange
  zrangebyscore zrevrangebyscore zrangebylex zrevrangebylex zunion zinter zdiff zintercard scard sismember smismember smembers sscan
  srandmember sunion sinter sdiff sintercard getbit bitcount bitpos bitfield_ro xlen xrange xrevrange xread xpending xinfo seatmap
  seatsleft llen lindex lrange lpos scan scanv changes dbsize keys
`.trim().split(/\s+/));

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
  const { sendCommand, duplicate } = client, guard = new Guard(client);
  client.sendCommand = (command, stream) => {
    if (adopt(command)) guard.take(command, Boolean(stream && "isPipeline" in stream)); // or it is being sent again
    return sendCommand.call(client, command, stream);
  };
  client.duplicate = /** @type {any} */ ((/** @type {any} */ options) => once(duplicate.call(client, options)));
  return client;
}

/** Returns true the first time that it is given an object. @param {any} object */
function adopt(object) {
  return !object[ADAPTED] && (object[ADAPTED] = true);
}

class Guard {
  /** @type {Watch[]} what the next EXEC depends on */
  #watches = [];
  /** @type {Transaction | undefined} the one that the caller has begun and not ended */
  #begun;
  /** @type {WeakMap<Socket, Transaction>} the one that the server has open */
  #open = new WeakMap();
  #taken = 0;
  #lastWrite = 0; // the latest in the caller's order that has been written
  /** @type {string | undefined} what `proxy --tag` puts before the keys. It leads CANCEL to a write's group at any server */
  #prefix;
  #client;

  /** @param {import("ioredis").Redis} client */
  constructor(client) {
    this.#client = client;
  }

  /** Is given each command once, in the caller's order. @param {Command} command @param {boolean} pipelined */
  take(command, pipelined) {
    const name = this.#nameOf(command);
    if (name === "multi" && !pipelined) throw new TypeError(UNPIPELINED);
    if (name === "info") command.promise.then((text) => this.#notePrefix(text), () => {}); // as in ioredis's ready check
    // These change no key, and ioredis sends them itself when it reconnects.
    if (Command.checkFlag("HANDSHAKE_COMMANDS", name) || name.endsWith("subscribe") || name === "quit") return;
    if (name === "multi") this.#begun ??= { commands: [], written: 0, writes: false };
    const transaction = this.#begun, watches = name === "exec" ? this.#watches : [];
    /** @type {Watch} */
    const watch = {};
    const ends = name === "exec" || name === "discard" || name === "reset";
    transaction?.commands.push(command);
    const turn = ++this.#taken, changes = !READS.has(name) && !/^(multi|exec|discard|reset|watch|unwatch|ping|echo)$/.test(name);
    if (transaction) transaction.writes ||= changes;
    const writes = transaction ? name === "exec" && transaction.writes : changes;
    const reads = transaction ? name === "exec" && !transaction.writes : READS.has(name);
    if (transaction && ends) transaction.end = command;
    if (ends) this.#begun = undefined;
    if (ends || (name === "unwatch" && !transaction)) this.#watches = [];
    if (name === "watch" && !transaction) this.#watches.push(watch);

    const { toWritable } = command, hasId = command.name.toLowerCase() === "once";
    let id = ""; // dated when it is first sent, since it may wait long for a connection
    /** @type {Socket | undefined} */
    let sentOn;
    this.#whenAbandoned(command, () => sentOn && hangUp(sentOn));
    command.toWritable = (/** @type {any} */ socket) => {
      const watched = watches.every((each) => !id && each.socket === socket);
      const inTurn = this.#isInTurn(command, transaction, socket);
      const closes = ends && this.#open.get(socket) === transaction && this.#open.delete(socket);
      const overtaken = reads && turn < this.#lastWrite;
      if (command.isSettled || !watched || !inTurn || overtaken) {
        const { resolve } = command;
        const inDoubt = id && transaction ? transaction.id : id; // a queued command has no outcome but its EXEC's
        const refuse = () => inDoubt && !overtaken ? this.#leaveInDoubt(command, inDoubt) : command.reject(new ReplyError(overtaken ? OVERTAKEN : ABORTED));
        command.resolve = id || watched ? refuse : () => resolve(null);
        return closes ? DISCARD : PING;
      }
      if (transaction && transaction.written++ === 0) this.#open.set(socket, transaction);
      if (writes) this.#lastWrite = Math.max(this.#lastWrite, turn);
      watch.socket ??= socket;
      sentOn = socket;
      // Reads get one too: the server ignores it, and so no list of writes can be out of date.
      id ||= hasId ? String(command.args[0]) : newId();
      if (transaction && name === "exec") transaction.id = /^req$/i.test(command.name) ? String(command.args[0]) : id;
      // After NOSCRIPT, ioredis would run a transaction's script by itself. To a socket that it does not know, it sends the source.
      const encoded = toWritable.call(command, transaction ? {} : socket);
      return hasId ? encoded : prefix(encoded, id);
    };
  }

  /** @param {string} info */
  #notePrefix(info) {
    if (!/^# Server/m.test(info)) return; // no other section tells
    this.#prefix = /^verdict_key_prefix:(.+)/m.exec(info)?.[1] ?? this.#prefix ?? "";
  }

  /** Fails a command with UNKNOWN, and names its ID only with the prefix. @param {Command} command @param {string} id */
  async #leaveInDoubt(command, id) {
    // There was no ready check, or it came before the adapter. An open transaction would queue the question.
    if (this.#prefix === undefined && !this.#begun && !command.isSettled) await this.#client.info("server").then((text) => this.#notePrefix(text), () => {});
    command.reject(new ReplyError(this.#prefix === undefined ? UNNAMED : `UNKNOWN ${id}${this.#prefix}`));
  }

  /** @param {Command} command */
  #nameOf(command) {
    const name = command.name.toLowerCase();
    if (name === "once") return String(command.args[1]).toLowerCase();
    return name === "req" && this.#begun && /^exec$/i.test(String(command.args.at(-1))) ? "exec" : name;
  }

  /** Checks rule 3. @param {Command} command @param {Transaction | undefined} transaction @param {Socket} socket */
  #isInTurn(command, transaction, socket) {
    const open = this.#open.get(socket);
    if (!transaction) return !open;
    if (command !== transaction.commands[0]) return open === transaction && command === transaction.commands[transaction.written];
    transaction.written = 0;
    return !open && !transaction.end?.isSettled; // or nothing might end it
  }

  /** Calls `then` if ioredis answers a command for which the server still owes a reply. @param {Command} command @param {() => void} then */
  #whenAbandoned(command, then) {
    const client = this.#client, { resolve, reject } = command;
    command.reject = (error) => {
      if (!(error instanceof ReplyError) && !command.isSettled) then();
      reject(error);
    };
    if (!client.options.blockingTimeout || !Command.checkFlag("BLOCKING_COMMANDS", command.name)) return;
    command.resolve = (reply) => {
      if (client.commandQueue.toArray().some((item) => item.command === command)) then();
      return resolve(reply);
    };
  }
}

/** Closes a connection so that the server refuses what still waits in it. A reset also drops what has not left this machine. @param {Socket} socket */
function hangUp(socket) {
  if (socket.destroyed) return;
  if (socket.remotePort && !("encrypted" in socket)) socket.resetAndDestroy();
  else socket.destroy();
}

/** @param {string | Buffer} encoded a command in RESP @param {string} id */
function prefix(encoded, id) {
  const body = encoded.indexOf("\n") + 1;
  const head = `*${Number(encoded.slice(1, body).toString()) + 2}\r\n$4\r\nONCE\r\n$${id.length}\r\n${id}\r\n`;
  return typeof encoded === "string" ? head + encoded.slice(body) : Buffer.concat([Buffer.from(head), encoded.subarray(body)]);
}
