export { once } from "./adapter.mjs";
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
    /**
     * A command is tried for `timeoutMs`, and its last attempt may take as long again. `redis` goes to ioredis.
     * @param {string} url redis://…, rediss://… or a socket's path
     * @param {{timeoutMs?: number, redis?: object}} options
     */
    constructor(url?: string, { timeoutMs, redis }?: {
        timeoutMs?: number;
        redis?: object;
    });
    close(): void;
    /**
     * Makes any write, which takes effect at most once for its ID.
     * @param {(string | number)[]} command @param {WriteOptions} options @returns {Promise<Outcome>}
     */
    write(command: (string | number)[], { id, since }?: WriteOptions): Promise<Outcome>;
    /**
     * Makes the ID of a write to `key` void, unless that has committed.
     * @param {string} key @param {string} id @param {{since?: number}} options
     */
    cancel(key: string, id: string, { since }?: {
        since?: number;
    }): Promise<Outcome>;
    /**
     * Makes any read, and returns its reply.
     * @param {(string | number)[]} command @returns {Promise<any>}
     */
    read(command: (string | number)[]): Promise<any>;
    /**
     * Reads keys. Those of one tag are read at one instant.
     * @param {string[]} keys @returns {Promise<(string | null)[]>}
     */
    get(...keys: string[]): Promise<(string | null)[]>;
    /**
     * Returns the time that a key has left: -1 if it does not expire, and -2 if it is absent.
     * @param {string} key @returns {Promise<number>}
     */
    ttlMs(key: string): Promise<number>;
    /**
     * Takes seats of one tag, if all are free.
     * @param {Seats} seats @param {string} token @param {number} ttlMs @param {WriteOptions} [options]
     */
    hold(seats: Seats, token: string, ttlMs: number, options?: WriteOptions): Promise<Outcome>;
    /**
     * Is `hold` for a crowded show. It reads first, and if a seat is taken it is not applied, with the reason "taken".
     * It takes no ID, since a write that is resumed could see its own hold. After "unknown", call `hold` with the outcome's ID.
     * @param {Seats} seats @param {string} token @param {number} ttlMs @returns {Promise<Outcome>}
     */
    tryHold(seats: Seats, token: string, ttlMs: number): Promise<Outcome>;
    /**
     * Takes so many adjacent free seats, in the first of `rows` that has them. The result is their keys.
     * The row "A:1-24" is the keys from prefix + "A:1" to prefix + "A:24". The prefix has a whole {tag}.
     * @param {string} prefix @param {Seats} rows @param {string} token @param {number} seats @param {number} ttlMs @param {WriteOptions} [options]
     */
    holdBest(prefix: string, rows: Seats, token: string, seats: number, ttlMs: number, options?: WriteOptions): Promise<Outcome>;
    /**
     * Returns a bit for each seat of those rows, the highest of each byte first. It is 1 if the seat is taken.
     * @param {string} prefix @param {Seats} rows @returns {Promise<Uint8Array>}
     */
    seatMap(prefix: string, rows: Seats): Promise<Uint8Array>;
    /**
     * Counts the free seats of those rows.
     * @param {string} prefix @param {Seats} rows @returns {Promise<number>}
     */
    seatsLeft(prefix: string, rows: Seats): Promise<number>;
    /**
     * Gives seats of one tag a new time to live, if `token` holds them all.
     * @param {Seats} seats @param {string} token @param {number} ttlMs @param {WriteOptions} [options]
     */
    extend(seats: Seats, token: string, ttlMs: number, options?: WriteOptions): Promise<Outcome>;
    /**
     * Gives seats of one tag the value `sold` for good, if `token` holds them all.
     * @param {Seats} seats @param {string} token @param {string} sold @param {WriteOptions} [options]
     */
    confirm(seats: Seats, token: string, sold: string, options?: WriteOptions): Promise<Outcome>;
    /**
     * Frees seats of one tag, if `token` holds them all.
     * @param {Seats} seats @param {string} token @param {WriteOptions} [options]
     */
    release(seats: Seats, token: string, options?: WriteOptions): Promise<Outcome>;
    /**
     * Creates a pool, or changes its limit.
     * @param {string} pool @param {number} limit @param {WriteOptions} [options]
     */
    setPoolLimit(pool: string, limit: number, options?: WriteOptions): Promise<Outcome>;
    /**
     * Makes, resizes or extends a hold on a pool. With `limit`, it creates a pool that is absent.
     * @param {string} pool @param {string} token @param {number} units @param {number} ttlMs @param {WriteOptions & {limit?: number}} options
     */
    reserve(pool: string, token: string, units: number, ttlMs: number, { limit, ...options }?: WriteOptions & {
        limit?: number;
    }): Promise<Outcome>;
    /**
     * Sells the units that `token` holds. The result is their number.
     * @param {string} pool @param {string} token @param {WriteOptions} [options]
     */
    claim(pool: string, token: string, options?: WriteOptions): Promise<Outcome>;
    /**
     * Returns the units that `token` holds. The result is their number.
     * @param {string} pool @param {string} token @param {WriteOptions} [options]
     */
    unreserve(pool: string, token: string, options?: WriteOptions): Promise<Outcome>;
    /**
     * Takes back sold units. The result is how many.
     * @param {string} pool @param {number} units @param {WriteOptions} [options]
     */
    refund(pool: string, units: number, options?: WriteOptions): Promise<Outcome>;
    /** @param {string} pool @returns {Promise<{limit: number, sold: number, held: number} | null>} */
    pool(pool: string): Promise<{
        limit: number;
        sold: number;
        held: number;
    } | null>;
    /**
     * Returns the keys that begin with `prefix`, which has a whole {tag}. With the changes after its cursor, they give a true map.
     * @param {string} prefix @returns {Promise<Page>}
     */
    listing(prefix: string): Promise<Page>;
    /**
     * Returns the next changes to those keys, in order. It waits up to a second for one.
     * @param {string} prefix @param {string} cursor @returns {Promise<Page>}
     */
    changes(prefix: string, cursor: string): Promise<Page>;
    /**
     * Yields a map of those keys, at once and whenever it has updated it. It waits out any outage.
     * @param {string} prefix @returns {AsyncGenerator<ReadonlyMap<string, string | null>>}
     */
    follow(prefix: string): AsyncGenerator<ReadonlyMap<string, string | null>>;
    /**
     * Sells seats and pools' units of any tags, all or none. `cart` is the token of their holds, and serves one purchase.
     * Any gateway may repeat the call at any time, and should after "pending". `data` is the seller's own, of up to 16 KiB.
     * @param {string} cart @param {Seats} seats @param {Record<string, number> | Map<string, number>} units @param {{data?: string}} options
     */
    confirmCart(cart: string, seats: Seats, units?: Record<string, number> | Map<string, number>, { data }?: {
        data?: string;
    }): Promise<CartState>;
    /**
     * Frees all the seats and units of a sold cart, once. Repeat the call after "pending". A void cart stays void.
     * @param {string} cart
     */
    refundCart(cart: string): Promise<CartState>;
    /**
     * Waits for a cart's result, for up to the timeout. It changes nothing.
     * @param {string} cart
     */
    waitCart(cart: string): Promise<CartState>;
    /**
     * Returns the data with which a cart was confirmed.
     * @param {string} cart @returns {Promise<string | null>}
     */
    cartData(cart: string): Promise<string | null>;
    /**
     * @deprecated It does nothing: the cluster finishes carts.
     * @returns {Promise<Map<string, CartState>>}
     */
    finishCarts(): Promise<Map<string, CartState>>;
    #private;
}
/**
 * The write is durable, and `result` is its reply. If that is an error, it is in `error`, and nothing changed.
 * `won` is the server's word that the write's conditions held. A script has won unless it returned null or 0, whatever it wrote.
 */
export type Committed = {
    status: "committed";
    id: string;
    won: boolean;
    result: unknown;
    error: string | null;
    position: Position;
};
/**
 * No attempt so far has taken effect, or ever will.
 */
export type NotApplied = {
    status: "not-applied";
    id: string;
    won: false;
    reason: string;
};
/**
 * The write may have taken effect, or may yet. Send it again with this ID, or cancel it.
 * If `reason` begins with EXPIRED, it is too late for either: read the key.
 * Give `since` with the ID. It then gets EXPIRED if a restore may have lost the write, whatever any clock said.
 */
export type Unknown = {
    status: "unknown";
    id: string;
    won: null;
    reason: string;
    since: number;
};
export type Outcome = Committed | NotApplied | Unknown;
export type Position = {
    group: number;
    term: number;
    index: number;
    offset: number;
};
export type Seats = string | string[];
export type WriteOptions = {
    id?: string;
    since?: number;
};
export type CartState = "sold" | "void" | "refunded" | "pending";
export type Change = {
    kind: "set" | "del" | "expired";
    key: string;
    value: string | null;
    version: number;
};
export type Page = {
    changes: Change[];
    cursor: string;
};
import { Refused } from "./connection.mjs";
import { Trimmed } from "./connection.mjs";
import { Unavailable } from "./connection.mjs";
import { newId } from "./id.mjs";
export { Refused, Trimmed, Unavailable, newId };
