# 302. The node proves an overload

**Problem.** Seven of eighteen runs at 80% of capacity refused calls ([263](263-where-the-table-stands.md)). Each client proved an overload alone, from about 150 calls, by three rules with five kinds of excuse.
[The floor](301-a-floor-under-the-window.md) moved its timing a little, and a test of the model refused 32 calls.

## The design

Every 100 ms, a client of a saturated node knows four numbers: what it was served, what it usually is, what it was offered, and its backlog in time. About 32 clients, drawn by lot, send them as `CLIENT SETINFO DEMAND`.
The node adds them up, and says in the push `credit` whether it is overloaded.

There is one rule. **The evidence is the backlog's growth, at no more than twice the clock's speed, and 500 ms of it are a proof.** A burst or a failover's backlog comes at once, so it counts for 250 ms at most, and its draining takes that back.
A node that serves less than usual is held to the usual rate, so a stall or a slow spell is no growth until it has lasted. Nor is a period in which the node had room. The overload lasts while an eighth more is offered than served.

A client gives its numbers to a judge of its own too, which is the same code with three times the patience. That serves at nodes of 1b9dac7c, which ignore the command, and where one client's link or share is the limit.

Gone are the rules for a standing and an overdue backlog, the time of recovery after an election or a start, and the excused part of a backlog.

## What failed in the model

| | Refused below capacity |
|---|---|
| Only clients with a backlog tell | 4,258 and 7,581. They are those who have just had bad luck, so their sum grows in a steady load. |
| The bound on growth as the only guard against a stall | 11,393. Thin clients report one pause in two of the node's periods. |
| The client's own judge as quick as the node's | 40,824. Its share falls while other clients drain a failover's backlog, which only the sum shows. |

The first build only excused a period with a gap in its answers. On real processes, at 80%, it refused nothing in twelve kills and pauses. But sudden jitter, which leaves no gap, refused 334 to 115,496 calls in four runs of six. The usual rate took that rule's place.

Without the rule that an overload moves with its group, a new leader took 600 ms to prove it again, and over half of the refusals came late. That rule stays.

The tests of thin clients and of a shedding leader now also pass with other seeds. [The results](../results/overload.md) have the runs on real processes.
