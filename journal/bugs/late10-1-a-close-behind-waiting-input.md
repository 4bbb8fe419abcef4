# late10-1 and late10-2. A close passed for `nc -N` behind a later command, and on a Unix socket

**Found by** a model that tested the fixes of late writes.

**How it showed.** In a pause of 200 ms, a client sent `DEL`, later `GET`, and closed. The `DEL` undid a sale 8 times of 8. On a Unix socket, ioredis's `disconnect()` let it do so 10 times of 10.

**Cause.** A hang-up was judged by the kernel's times alone. TCP dates only the latest segment, and a Unix socket dates nothing.

**Fix.** The age of unread input is also taken from its burst's date, which knows of the process's pauses. On a Unix socket, the reader's own wait and its last reply show a silence before the end. Neither script then undid a sale.

**Cost.** On a Unix socket, a half-close after 50 ms of silence now ends leases, as over TCP. See [496](../496-late-writes-that-remain.md) for what remains.

**Tests.** TestAnEndBehindInputThatHasWaitedUnreadIsAHangUp and TestOnAUnixSocketAnEndAfterASilenceIsAHangUp.
