/**
 * Makes each call of `client` take effect at most once, however often `client` sends it, and returns `client`.
 * @template {import("ioredis").Redis} Client
 * @param {Client} client
 * @returns {Client}
 */
export function once<Client extends import("ioredis").Redis>(client: Client): Client;
export type Command = import("ioredis").Command;
/**
 * the connection on which a WATCH was last sent
 */
export type Watch = {
    socket?: object;
};
