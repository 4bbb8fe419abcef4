# 388. A Redis as the judge of the new types

A model that wrote none of the product did this.

## The problem

Since 1b9dac7c the product has gained five types, blocking pops, messages, refunds, an outbox and an archive. The audit sent none of them.
`verdict chaos` sent collections and kept an archive, but its model was written together with the server, and it cuts no power and upgrades nothing beside them.
No record under faults had messages, blocking pops, refunds, `proxy --tag`, `--vouch-after`, a lower `id-lead`, over 100 Go clients, or confirms in a surge.

## Options

| Option | |
|---|---|
| Add the types to the audit's model | About 60 commands to model. A misreading of Redis could be the same in both. |
| A recorder and a harness of their own, as in [211](211-the-check-after-the-last-fix.md) | Each kind of fault would be written again. |
| **A second load beside any plan, replayed in a real Redis** | No model but for three commands on seats. Every plan's faults come free. |

Every write has an ID, so `CANCEL` gives its position, also after `ONCE`. The judge replays each tag's writes in that order, and tries each read at every state that real time allows.
Where a server may choose, as in `SPOP` and `XADD *`, the replay makes Verdict's choice, if that is valid. A restore is one more read, of all tags, which must share an instant.
Plain pops have no position, so their elements are counted. Nothing in the replay expires, since the two clocks differ.

Its test plants 45 falsehoods in a true record, and each breaks the check that it should.

## What was wrong in the tools

| Found | Cause | Now |
|---|---|---|
| `verdict chaos --collections` failed on a true history. | Its last reads sent `GET` for a bitmap, which its model does not know. No test runs that mode. | It sends `BITCOUNT`, and a test asks the model for each last read. |
| `id-window` broke once in plan `copies`. An ID that was 46 s past the retention committed, once. | It was due just as the cluster was founded. Its group then never served for more than 7.6 s on end, and the manual allows 10 s in that plan. The judge took the time before the founding for service. | Empty nodes count as no majority, as rejoining ones do ([352](352-old-ids-between-outages.md)). A new case tries both sides of that bound. |
| `id-window` broke with an `id-lead` of 1 s. | It knew only the default. | The record has the setting. That makes the check stricter there. |

My own first judge raised three false alarms in the plan `upgrade`. Before `finalize`, a script's new commands fail one by one. A node of 1b9dac7c refuses `ONCE id EXEC` as unknown, and leaves the connection inside the transaction.
The changelog says to upgrade before either is used. The load now hangs up after that refusal.
