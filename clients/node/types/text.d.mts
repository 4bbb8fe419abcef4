/**
 * Returns a reply with strings in place of its buffers.
 * @param {unknown} reply @returns {any}
 */
export function decode(reply: unknown): any;
/**
 * Undoes `decode` for one word. It returns null if that has a lone surrogate which stands for no byte.
 * @param {string | number} word @returns {string | number | Buffer | null}
 */
export function encode(word: string | number): string | number | Buffer | null;
