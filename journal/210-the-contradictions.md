# 210. The contradictions

A model that listed the promises of d0d74786 found 21 places where the manual promised less than the brief, or where two pages disagreed. This is what became of each.
A *limit* has an argument that no design can do better. Anything else that is not mended is [a known issue](../docs/known-issues.md).

| | The contradiction | Now |
|--:|---|---|
| 1 | The two timeouts had seven exceptions, and the README excused any overload. | The laggard and overloads are open bugs. Six cases stay as limits: see [101b](101b-five-limits.md) and [208](208-a-deadline-in-every-queue.md). Bytes that a link has taken cannot be called back. |
| 2 | A write can get an error in place of one of three answers, and a plain write no position. | Limits. A plain reply must be Redis's. `NOTREADY` and `IDAHEAD` speak for one attempt, since only a leader knows of the others. The proxy and the packages [now give a verdict](bugs/edge-4-unknown-for-writes-that-were-never-sent.md) where they can. |
| 3 | `EXPIRED`, a timeout and a lost reply are unknowns from a healthy node. | `EXPIRED` is a limit: bounded memory must forget. Timeouts [now cancel](bugs/history-10-unknown-without-a-fault.md). K38 and K40 are open. |
| 4 | Some retries need a new ID, and `FAILFAST` speaks for one attempt. | Such a retry is still safe. An ID that is to be called not applied while a copy may be under way must be void for good. The packages now drop `FAILFAST`, since they resend. |
| 5 | An ID holds in one group, for five minutes. | Limits: groups share no log, and memory is bounded. An older ID is never executed. |
| 6 | A connected majority may wait for an operator. | Open as [K18](bugs/K18-a-bare-majority-waits-for-an-operator.md), whose file argues that no fix keeps the promises about disks. |
| 7 | Fate is judged by term and ID, and not by position. | A forwarded write's position may never reach its origin, so [that rule covers more](01-fate-after-a-term-change.md). Every `committed` has its position. |
| 8 | The customer's sale is not carried. | Open as K42. |
| 9 | `verdict check` allows more than is promised. | Unchanged. The audit counts from the winner's log line, and allows a key 5 ms. |
| 10 | Stock libraries need "no settings". | Mended: every recipe turns resending off. |
| 11 | Two pages disagreed on two lost disks. | The guarantee now names damaged disks too, as the proof does. Two old copies are a limit. |
| 12 | A full link stopped service for a minute. | [Mended](bugs/history-6-a-burst-on-narrow-links.md). Late verdicts there are open as N6. |
| 13 | Full disks stop reads and releases. | Open as K45. A fix was taken back. |
| 14 | Holds outlived dead leaders; `no-room` came for `IDREUSED`; a slow reader is closed. | K13 and K9 are mended. The reader is open, in A2. |
| 15 | A cut-off node may wait, and say `EXPIRED`. | Open as K19. |
| 16 | The Go client's comments disagreed with what it does. | The comments were wrong, and are corrected. |
| 17 | After a restore, new IDs are refused, but the proxy's work at once. | Both are true, since the proxy dates its IDs by the group's time. The refusal is open as K41. |
| 18 | The proxy keeps "its connection's order" only within a slot. | The guarantee now links to that definition. Order across groups needs a round at every switch, so a pipeline of 20,000 holds could not commit in two timeouts. |
| 19 | A script could send an error on which libraries resend. | Mended (gateway-3). |
| 20 | Handshakes on the peer port have no limit, and log lines can be dropped. | The first is open as K20. The second is a limit: if nothing reads the log, a node must drop lines, stop, or grow without bound. |
| 21 | The known issues left out eleven bugs. | They are listed, and a test holds the page against the marked tests. |

A model that had not written this tried to refute the limits, by argument. It did not check the one about the grace period. The others held, except for these, whose designs were not built:

- Row 1. On a tagged connection, one push could settle a range of writes. On a link that is always slow, what is sent ahead could follow its measured rate.
- Row 2. With RESP3, an attribute could carry a plain write's position.
- Row 5. An ID could first be bound to a slot in a group that its hash chooses. Each write would then take two commits, and need two groups.
