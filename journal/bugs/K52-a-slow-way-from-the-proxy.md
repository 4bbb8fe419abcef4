# K52. A plain write that takes over 400 ms from the proxy to its node is always refused

Open. Nothing is executed, and `REQ` is not affected.

**Found by** the model that designed [the proxy's leases](../78-the-proxy.md).

**How it shows.** On a link of 1 MB a second, a plain `SET` of 700 KB through the proxy is never served.

**Cause.** The proxy writes the end of the lease into the command when it queues it. The lease has ended when the last byte arrives.

**For a delay, no fix exists.** If every packet takes over 400 ms, all that the node knows of the client is that old. The client may have hung up since, and its seat been sold, and the node would have got the same bytes.
To serve the write is [packages-7](packages-7-a-lease-on-a-slow-link.md), which undid sales.

**For a narrow link, a fix is possible.** These were argued, and none was built:

| Option | Why not |
|---|---|
| Lengthen the lease by the write's size, or while its bytes keep coming | The proxy's kernel goes on sending after the client has hung up, or the proxy has died. That trades a refusal for a late write. |
| Write the lease's end only when the rest has been acknowledged | The connection's writer would have to ask for leases outside their group's lock, also for all writes that queue behind the large one. It fails behind a relay with buffers. |
| The node keeps a late write, and the proxy sends only a new lease | Sound, but it needs a new command and level, and the writes behind it on its slot must wait in order. |

On the 50 Mbit/s that the guarantees ask for, this takes a transaction of over 2.5 MB, or as much in the queue before it.

**Expected to fail:** TestAProxyServesALargePlainWriteOverANarrowLink
