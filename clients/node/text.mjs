// Keys and values are any bytes, and a string that was read must name the same key when it is sent again.
// So a byte that is not part of valid UTF-8 stands as a lone surrogate, U+DC80 to U+DCFF, as in Python's surrogateescape.
import { isUtf8 } from "node:buffer";

const ESCAPE = 0xdc00;

/**
 * Returns a reply with strings in place of its buffers.
 * @param {unknown} reply @returns {any}
 */
export function decode(reply) {
  if (Array.isArray(reply)) return reply.map(decode);
  if (!Buffer.isBuffer(reply)) return reply;
  if (isUtf8(reply)) return reply.toString();
  let text = "";
  for (let at = 0; at < reply.length; ) {
    const first = reply[at], character = reply.subarray(at, at + (first < 0xc0 ? 1 : first < 0xe0 ? 2 : first < 0xf0 ? 3 : 4));
    const valid = isUtf8(character);
    text += valid ? character.toString() : String.fromCharCode(ESCAPE + first);
    at += valid ? character.length : 1;
  }
  return text;
}

/**
 * Undoes `decode` for one word. It returns null if that has a lone surrogate which stands for no byte.
 * @param {string | number} word @returns {string | number | Buffer | null}
 */
export function encode(word) {
  if (typeof word !== "string" || !/\p{Surrogate}/u.test(word)) return word;
  if (/(?![\udc80-\udcff])\p{Surrogate}/u.test(word)) return null;
  return Buffer.concat(word.split(/(\p{Surrogate})/u).map((piece, i) => (i % 2 ? Buffer.of(piece.charCodeAt(0) - ESCAPE) : Buffer.from(piece))));
}
