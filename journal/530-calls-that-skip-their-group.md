# 530. Calls that skip their group

## The problem

With 470 clients in a closed loop, the Go client took 13.5 µs for a call, where a busy one takes 3. Starting calls was 4.1 µs of that, and handling replies 3.0.
No function stood out. A client with 40 calls in flight over 64 groups visits each group once in 30 ms. So each visit found the group's lock, route, peers, table, request and account out of the cache: some 30 lines, most behind a pointer in the one before.
Prefetching them had failed ([268](268-what-470-clients-cost.md)).

## The options

| Option | |
|---|---|
| One command for all the reads that go to a node (argued, not built) | It needs a new level, and an answer in pieces so that a stalled group holds up no other. It does nothing for writes. Tags and parsing, which it would save besides, are 0.3 µs at each end. And a packet has about ten calls, so each shard would get one or two. |
| A second, simpler logic for reads, which sends a read again through its group in any trouble (argued) | It sends reads twice just when a node is slow, and repeats the rules for timeouts. |
| **The driver takes the first step, and the group adopts the request unless it soon succeeds** | The same commands go on the wire, so it works with every release. It covers writes, `GETV` and blocking calls. All that can go wrong is still handled once, in `settle`. |

## The design

While a group is well and has a home, it publishes a *shortcut*: the node, the term and the outbox, in one line of the cache. A *direct* call enters that outbox's window, and is noted in 192 bytes. If it succeeds, the group never hears of it.

The group *adopts* its direct calls, as of the time when they were sent:

- before any news of leaders, replicas or health, so that a failover finds them all;
- at any other answer, at a lost connection, and when a caller gives up or closes the client;
- when its way changes, as with a new home, a stall, or `MaxPending` within reach;
- after half an election timeout, which is when the group would first have looked at them.

A write's fence is noted with the shortcut, so no verdict rests on the timing of this. A test runs ten kinds of event on a request that was adopted and on one that the group has sent, and demands the same actions.

Clients without a home keep to the old way, since a leader's reads must be timed ([166](166-reads-leave-a-slow-leader.md)). So do the proxy, a client with `Observe`, commands of over 2 KiB, and any call that must wait for the window.
In an overload a call so pays for both ways, which is one more lock of the outbox.

The simulator does not run shortcuts, since it has no `engine`. Recorded histories of `bench faults kill freeze cut` passed with 100 clients and homes.

## Measured

Five nodes and the generator on a quiet 32-core machine: `results/current/measure.py ./verdict 470`, in turn. No answer was wrong.

| | Thousands a second | Client's µs | Write p99, ms |
|---|---|---|---|
| Every call visits its group | 841, 876, 855 | 13.6, 13.4, 13.9 | 48, 45, 46 |
| **Direct calls** | 970, 995, 1,042 | 9.1, 8.9, 8.6 | 42, 40, 38 |

Starting a call fell to 1.5 µs, and its reply to 1.4. [Entry 531](531-what-is-left-of-a-call.md) has the rest.
