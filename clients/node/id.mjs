import { randomUUID } from "node:crypto";

/** Returns a request ID, which is a UUIDv7. Settle its write within the retention period, five minutes by default. */
export function newId() {
  const now = Date.now().toString(16).padStart(12, "0");
  return `${now.slice(0, 8)}-${now.slice(8)}-7${randomUUID().slice(15)}`;
}
