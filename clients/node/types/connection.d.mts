/** @param {string} key @returns {number} */
export function slotOfKey(key: string): number;
/**
 * Returns a command's first key.
 * @param {(string | number)[]} command @returns {string}
 */
export function keyOf(command: (string | number)[]): string;
/** The command is wrong or not allowed. This call changed nothing. */
export class Refused extends Error {
}
/** The changes after a cursor are no longer kept. List the keys again. */
export class Trimmed extends Refused {
}
/** A read got no answer in time. */
export class Unavailable extends Error {
}
/** Every attempt of a write was answered, and none was executed. */
export class Unexecuted extends Unavailable {
}
export class Connections {
    /** @param {string} url @param {number} timeoutMs @param {object} options */
    constructor(url: string, timeoutMs: number, options: object);
    close(): void;
    get closed(): boolean;
    /** For how long the package's own CHANGES and CART WAIT block. That fits within the timeout. */
    get ownPollMs(): number;
    /** Returns until when a call that begins now is tried. */
    deadline(): number;
    /** @param {string} name @param {(string | number)[]} args @returns {Promise<any>} */
    ask(name: string, ...args: (string | number)[]): Promise<any>;
    /**
     * Sends a command that is safe to repeat, until it is answered or the time is up.
     * @param {number} deadline @param {string} name @param {(string | number)[]} args @param {(string | number)[]} resend @returns {Promise<any>}
     */
    askUntil(deadline: number, name: string, args: (string | number)[], resend?: (string | number)[]): Promise<any>;
    #private;
}
