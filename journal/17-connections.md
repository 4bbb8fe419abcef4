# 17. Two goroutines a connection, and what SCAN covers

## The cost of a connection

**Problem.** 30,000 connections, each with one request in flight or idle in at most 32 KB; and a few that
carry hundreds of thousands of requests a second.

**Choice.** A reader and a writer, with one mutex between them. The reader submits what one read brought, as
one batch. The node's loop hands a finished request back with one compare-and-swap, and only the first of a burst
wakes the writer. The input buffer is 4 KiB, doubles while reads fill it and shrinks after a second or two of silence;
the output buffer comes from a pool and is held only while there is something to send.

| Measured on a busy machine | |
|---|---|
| 15,000 connections that went idle after three commands | 14.2 KB each, by the node's resident size |
| a hold and five reads, 600 commands a pipeline, a backend that does nothing | 741–780 ns a command with the client's share; no allocation |
| one request in flight | two reads and one write |

**Tried and dropped.** One of those two reads finds nothing: Go tries the socket before it waits. A reader that stays
inside `syscall.RawConn.Read`, and waits straight after a short read, avoids it. One node, `redis-benchmark -c 1000`,
400,000 `GET`s, run alternately, with the load near 70 on 32 cores:

| | reads a request | node's CPU a request, µs |
|---|---|---|
| `net.Conn.Read` | 2.01 | 18.9, 19.9, 20.2 |
| `RawConn.Read` | 1.01 | 21.7, 18.6, 19.5 |

I expected a third fewer system calls to show, and they are lost in the noise. That reader also cannot serve TLS, and
can miss an end of input that arrives with the last bytes. It may deserve another trial on a quiet machine.

## When the node as a whole is full

A plain total would let eight clients that never read stop all others. So once the total is spent, a connection
may still fill an equal share of it, and always has room for one command. The price is a looser bound: the total,
plus the shares, plus one command and its reply for each connection. Argued; a test holds that the others are served.

## What SCAN and DBSIZE cover

A plain client asks one node and expects everything. A cluster client asks every master and adds up. The two send the
same bytes, and only one of a cluster client's connections ever asks for the slots. Argued, not measured:

- *The groups that the node leads*, as in Redis Cluster: a plain client silently misses most keys, and so does a cluster
  client when a leadership moves during its scan.
- *The whole cluster*: nobody misses a key, but a cluster client sees each once for each master. `SCAN` allows
  duplicates; the sum of `DBSIZE` is plainly too large.

The whole cluster is the default, because its failure can be seen. `READONLY` and `READWRITE`, which only cluster clients
send, switch a connection to the node's own share. For `SCAN` that [missed keys](bugs/A23-a-cluster-client-missed-groups.md), and was taken out.

## What stock clients taught

In cluster mode go-redis takes a command's first argument for its key, so it sent `REQ` to the node of the request ID's
slot, ahead of a read pipelined before it. Every answer was true, but the order was lost. `docs/protocol.md` says how to name the key.
