/** Returns a request ID, which is a UUIDv7. Settle its write within the retention period, five minutes by default. */
export function newId(): string;
