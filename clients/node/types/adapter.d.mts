/**
 * Makes each call of `client` take effect at most once, however often `client` sends it, and returns `client`.
 * @template {import("ioredis").Redis} Client
 * @param {Client} client
 * @returns {Client}
 */
export function once<Client extends import("ioredis").Redis>(client: Client): Client;
export type Socket = import("node:net").Socket;
/**
 * the connection on which a WATCH was first sent
 */
export type Watch = {
    socket?: Socket;
};
/**
 * from MULTI on; `written` counts its latest copy, and `id` is its EXEC's once that is written
 */
export type Transaction = {
    commands: Command[];
    written: number;
    writes: boolean;
    end?: Command;
    id?: string;
};
import { Command } from "ioredis";
