# 361. Messages go through the log, and come out of the feed

A message that a write publishes must go out only if that write commits, and subscribers sit at any node or proxy. Only the last option was built.

| Option | Why, or why not |
|---|---|
| Send each message to all nodes, as Redis Cluster does | It needs new packets between nodes and to proxies. A script's message would be lost if its leader died after the commit, and nobody would know. |
| A hidden stream for each channel | It would take memory in the state and in snapshots, with rules for trimming. A pattern could not find new channels. |
| **An effect that changes no key, and that the feed keeps** | A failed write drops its effects, and an ID runs once. A cursor means the same on every replica, so a change of leader loses nothing. |

**A channel counts as a key.** So a script or a transaction can publish only in its own slot, which Redis Cluster demands only of `SPUBLISH`. Otherwise every subscriber's server would have to follow every group, and a channel would have no one order.

**A reader of the feed gets either changes or messages.** A proxy of the last release stops at a kind that it does not know, and would skip the rest of that page. A node of that release ignores the new flag, so subscribing needs no level.

**A subscription begins at the end of a page that was asked for after it came.** The server's cursor lags by up to 16 ms, so otherwise a new subscriber could hear what was published before it asked.

**A burst waits in the feed.** At first a whole page went into the inboxes at once. For 200 subscribers on a small server that passed the limit on memory, and would have cut off those who kept up.

**`SUBSCRIBE` waits, and a gap closes the connection.** Libraries subscribe again by themselves after a reconnect. One that dropped an error of that would stay deaf.

**Counts are of one server.** A true count would need every server to report its subscribers. So Socket.IO's `fetchSockets`, which counts its peers by `PUBSUB NUMSUB`, needs all of them at one proxy.

## What it costs

One node with eight groups, a proxy with a tag, and Valkey 9.1 with `appendfsync always`, in turn. One run, on three cores of a very busy machine, so only large differences mean anything.

| | Valkey | Node | Proxy |
|---|--:|--:|--:|
| From `PUBLISH` to the subscriber, after 4 ms and after 60 ms of quiet; median of 40, in ms | 0.2; 0.3 | 4.5; 8.2 | 5.1; 9.7 |
| From `RPUSH` to a waiting `BLPOP`, likewise | 0.7; 1.0 | 5.5; 9.3 | 5.6; 10.7 |
| `PUBLISH` without a subscriber, thousands a second; 50 connections, pipelines of 16 | 735 | 201 | 199 |
| `SET`; `RPUSH`; `LPOP`, likewise | 178; 223; 210 | 142; 106; 130 | 116; 108; 122 |
| BullMQ's jobs a second, with 8 callers and 8 at work | 1,940 | | 510 |

**A message takes 20 to 30 times Valkey's delay,** since it is made durable and then polled for. A pattern without a tag costs its server a read of every group each 16 ms; that, and many subscribers, were not timed.

## Checks

In the simulator's script `messages`, scripts publish a counter, and a quarter of them then fail. Each subscriber must get every number from its confirmation on, and none from before it asked. Three planted bugs were caught within 700 seeds. A fourth, a page that was asked for just before the subscription, took about 7,000.
On real processes, 34 steps give Valkey's replies in both versions of RESP, and subscribers follow a counter while leaders are killed.

## The libraries

BullMQ, asynq and three adapters of Socket.IO run unchanged under `--tag`, while a leader is killed. At first [a slow failover could refuse their scripts](bugs/lists-1-a-failover-can-refuse-bullmqs-scripts.md). Besides lists and messages they needed two things:

- `cmsgpack`, which BullMQ uses for its arguments. It is compared with Valkey's, also for every first byte.
- A longer source. BullMQ's `moveToFinished` has 39 KiB, so the limit rose from 32 to 48 KiB, at level 11. A byte still costs 8 of a write's 500,000 steps, so that script has about 185,000 left.
