# 235. The audit, through the adapters

The audit drove no stock library. Its judge orders a seat's writes by their positions, and a library's caller sees neither a position nor an ID.

| Way | |
|---|---|
| Let libraries write only to logs, whose last value shows the order | No seat would be sold through them. |
| Have each driver ask its adapter for the ID | Three kinds of prying, and no count of the copies. |
| **A tap between the library and its server** | Chosen. It reads each ID from the wire, and counts the copies. Other connections then send `REQ` or `CANCEL` under that ID, which gives the position. |

The record has what the caller was told, and that must agree with the verdict. `NOTAPPLIED` and `EXECABORT` must be true of every copy. `COPYREFUSED` and `NOTREADY` must be true of the write if there was only one copy.
The tap drops one read of replies in forty, with its connection, so that resends do not wait for a fault. The libraries send no `WATCH` or `EVALSHA` here; [the adapters' own test](234-adapters.md#tests) does.

## Does it catch anything?

The judge's tests plant 15 wrong answers for such calls. As a control on real processes, the adapters for Python and Node were changed to make a new ID for each copy.
The plan `proxy-faults` then had 618 wrong cases, among them 57 of `at-most-once` and one of `one-owner`.

That run also had one case of `proxy-refusal`, a plain write that was refused over a second from any fault. No adapter can cause that. The machine was overloaded, and the record was not kept, so the cause is not known.

## Runs

Five nodes, the proxies and all clients shared three cores of a busy machine. The sale ran through raw connections, the Go client, the proxy and the three adapters.
`carts` has freezes, cuts and kills, and `unsynced` has power cuts that drop unsynced data. `proxy-faults` kills, stops, freezes and cuts off a proxy.

| Plans | Proxies | redis-py | Calls | Wrong | Late |
|---|--:|---|--:|--:|--:|
| `pauses`, `unsynced`, `carts`, `proxy-faults`, with other tests on the same cores | 1 | 7.4 | 328,832 | 0 | 24 |
| `unsynced`, `carts`, `proxy-faults`, at 6df27da8, with seed 2 | 2 | 4.3 | 338,263 | 0 | 0 |

The late ones of the first row were 12 verdicts up to 498 ms after an election, and 12 silences of up to 1.11 s.
The three plans of that row that kept their records had 23,390 writes of libraries. Of those, 817 were resent, 99 were `NOTAPPLIED` and 38 `UNKNOWN`. None was `COPYREFUSED`, so only planted cases have tested the judge on that.

An earlier run, on a draft of the server, had 171 wrong cases. Those in its report were the new reason `late`, which the judge did not know. It now takes that for a void ID, resends the ID to see that it stays void, and demands a fault or a lost connection as its cause.

## `ONCE` against its neighbours

A model that had not written `ONCE` tried it at nodes and proxies: against resends, `REQ`, `CANCEL`, `FATE`, `MULTI`, `WATCH`, forgotten scripts, expiry, hashes and sorted sets, full memory, full outcomes and roles.
It also tried new proxies, and one new node, in a cluster of 1b9dac7c.

It found one bug, in a draft. A user with the role `reader` could abort a transaction and send `ONCE id EXEC`. That cancelled the ID through the log, or gave a writer's reply. It is mended, and the same steps now show nothing.
