/** Returns an ID as the client's own proxy takes it. @template {string | undefined} ID @param {ID} id */
export function forProxy<ID extends string | undefined>(id: ID): string | ID;
/** @typedef {{group: number, term: number}} Term */
export const TOO_OLD: "the proxy is too old to say who won; upgrade it";
export class Terms {
    /** @param {import("./connection.mjs").Connections} proxy */
    constructor(proxy: import("./connection.mjs").Connections);
    /** That of the keys, behind `proxy --tag`. */
    prefix: string;
    /** Returns that of a key's group, or 0. @param {string} key */
    of(key: string): number;
    /** Asks the proxy first. @param {string} key @param {number} deadline */
    locate(key: string, deadline: number): Promise<number>;
    /** Takes the position of a write to a key. @param {string} key @param {Term} position */
    note(key: string, { group, term }: Term): void;
    #private;
}
export type Term = {
    group: number;
    term: number;
};
