/**
 * Is `callBuffer`. After an error that is no ReplyError, the connection must be closed.
 * @param {import("ioredis").Redis} connection @param {string} name @param {(string | number | Buffer)[]} words @returns {Promise<any>}
 */
export function callInFrame(connection: import("ioredis").Redis, name: string, words: (string | number | Buffer)[]): Promise<any>;
