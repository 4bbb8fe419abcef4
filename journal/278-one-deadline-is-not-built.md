# 278. One deadline is not built

A review proposed to give each request one deadline, in place of six fields and seven rules. Once it cannot finish by then, whoever holds it refuses it, or sends its cancellation ahead. **That was not built.** This entry is from reading the code, but for the runs below.

## What was done instead

- A node and a proxy now date input in one way, and admit calls by one path ([entry 277](277-reading-past-a-command-that-waits.md)).
- The proxy's timeout has lost a timer ([entry 276](276-what-uses-up-a-timeout.md)).

## Why the rest is no mere merge

The deadline is already one: two election timeouts after the news of a leader. The seven rules differ in how each queue foresees that a write cannot meet it: by the last round, by the speed since the election, by the bytes that the log can take.
One field would remove none of those. And three of the six fields sort writes into classes that were each chosen after a failed run:

| A write that, at the election | Field | Is cancelled by |
|---|---|---|
| was at its origin | `Came` | the origin, by the backlog's length; and the leader |
| was unread | `CaughtBy` | the origin, by the last round, since the length is not known; and the leader |
| was read, and waited for its slot | `Queued` | only the leader |

[Entry 208](208-a-deadline-in-every-queue.md) tried the first rule on the second class, and was late in eight runs of eight. So a merge is a new design, and needs that entry's runs again.

## A deadline would not end encore-1

[That bug's test](bugs/encore-1-a-handover-refuses-short-scripts.md) sends 100,000 quick scripts, which take about a second, and demands that a handover refuse none. But a script that has been sent counts as held, and is owed its answer within 400 ms. A deadline would cancel the tail too.

| Pipelines through three handovers, on three busy cores | They took | Refused |
|---|--:|--:|
| Of 20,000; three runs | 153 to 271 ms | 0 |
| Of 100,000; one run | | 90,105 |

To pass it, quick plain scripts must be exempt, as other unread plain writes are. That changes the promise. Only the leader's meter can tell them from long ones.
It would leave such scripts in its queue while they prove quick, and cancel those that are due once one proves long. The node and the origin would cancel none before that. This was not tried.
