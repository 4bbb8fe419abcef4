# 242. Reads between general writes

A pipeline that alternates writes and reads on one slot goes through the log as a sequence. The leader must know how much room each read takes, and gave up its forecast at any read in the general form, such as `GETRANGE`.
Without a forecast, it counts each general write as a megabyte, and so has 16 under way. A model that reviewed the design measured, on two busy cores:

| Pipeline | Before, a second | The leader evaluates the read too |
|---|--:|--:|
| `GETSET`, `GETRANGE` | 6,000 | 91,000–105,000 |
| `HSET`, `HGET`, in a prototype | 3,200–5,300 | 101,000–120,000 |

`TestALeaderFollowsReadsThatAreEvaluated` failed before the change: 33 of 200 parts were performed.

## The proxy

The proxy had the same cliff for another reason: it sent each such read alone, since only compact reads could be joined. Between writes they now go in the sequence.

| For reads alone | |
|---|---|
| Side by side | A resent one could show an older state than the read before it. Argued. |
| A sequence without writes | It costs an entry, and needs the role `writer`. Argued. |
| **One read whose arguments are queries** | Chosen: `syntax.Joined`. It stops after a megabyte of answers, and the proxy sends the rest again. |

One node, one connection, pipelines of 500 on one key, two busy cores, one run; thousands a second:

| | `GET` | `HGET` | `HSET`, `HGET` |
|---|--:|--:|--:|
| At the node | 616 | 385 | 89 |
| Proxy, before | 327 | 15 | 1.0 |
| Proxy, after | 531 | 292 | 68 |

`GET` was not changed, so its column shows the noise. Before `finalize`, nodes refuse a joined read, and the proxy falls back to single ones.

## The other places where a leader gives up

By reading, each has the same cliff until the leader has applied what it had proposed, which takes one round.

| Cause | Can it last? |
|---|---|
| A read in a sequence may not fit its limit | No: the connection's guess at the size of answers grows. |
| A `TXN` tests an absent key's version, and an unapplied entry changes its bucket | Under such `TXN`s and many creations. Rows are left out of it, so collections add nothing. |
| An `EXEC` has watched an absent key that an unapplied entry changes | While clients fight for an absent key. Left as it is. |
| 16 MiB of values are copied; no room for outcomes | Yes, and the work should then be bounded. |
