# 496. Late writes that remain

A model that tested [430](430-late-writes-by-evidence.md) found four more late writes, and clients that are now refused. [Two of the writes](bugs/late10-1-a-close-behind-waiting-input.md) are mended. The options below were argued, and not built.

## A pause just as the write is passed on

A node was stopped within 0.3 ms of a `DEL`, for 200 ms, and the client closed meanwhile. The `DEL` ran in 9 tries of 117. Most likely the node had given the write its deadline, and had not yet written the forward.

| Option | |
|---|---|
| Look at the client again in the transport | It narrows the gap, and cannot close it: a process can be stopped between any look and its write to the socket. |
| A first deadline of one beat, which renewals extend | The leader sees just what it sees after a slow hop or a short stall of its own. It would refuse all those writes, and still pass one that is 50 ms late. |

So a close cannot recall a write that its node has judged. Such a write runs within its lease, or never.

## A close behind many small commands

A client closed while its machine still had 200 commands to send over a slow link, and its first write ran 1.5 s later. The close had not arrived, and a client that still waits sends the same packets.
The rule for one slow command could cover all input that flows. It would then refuse every long pipeline whose first reply takes 400 ms, which is an ordinary load.

## A half-close after a wait

b01ab46a served a client that half-closed after it had been answered, unless it then got no reply for 400 ms. Over TCP, that client's packets are those of [suspect-2](bugs/suspect-2-a-close-that-had-arrived-was-ignored.md), whose `DEL` freed a sold seat.
One of the two must lose, and a refusal is the lesser harm. The changelog has the step.

## A slow cluster and ONCE

[J215](bugs/J215-a-a-slow-cluster-lengthens-a-proxys-lease.md) proposed to send a node both ends of a lease. We looked at it again, and left it.
A write that lies unread at a busy node would be refused, which is what the longer lease is there to prevent. And one that is read in time could still run 400 ms later. It needs runs under load before it can replace the present rule.

## Two tests that had got weaker

- TestPlainWritesBeforeAHalfCloseAreExecuted stays `untimed`, since a stall of 50 ms would fail it. TestWritesBeforeAHalfCloseKeepTheirWholeLease has its two loads with the usual lease, under `synctest`.
- TestASlowDiskEndsNoLeaseBehindALargeWriteAtAProxy now runs without the probes for outages. It fails if only the main probe waits for credit, which was seen.
