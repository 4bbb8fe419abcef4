# 540. The client tells a shortage from a surge

It changes a rule of [302](302-the-node-proves-an-overload.md). [511](511-a-shortage-is-waited-out.md) tried the same at the node.

## The problem

On 15 servers, a silent zone of 5 s refused 0.1 to 0.9 million calls, when one of a cell's three survivors was starved by its host. A backlog of a second or two would have carried them all.
A survivor cannot tell that from a surge, since its load doubles either way. A client can: its own load has not risen.

## The design

A client's outboxes share a `settle.Baseline`: the mean rate of its last half seconds that were served in full. What is offered beyond 1.25 times that rate adds up, and the rest takes away from the sum.

| The sum, in time at that rate | The load is | The client |
|---|---|---|
| Under 150 ms | steady | refuses nothing, and tells the node of no excess, so that other clients do not refuse either |
| Under 600 ms, which its own stall can bring | rising | refuses nothing, and tells the node |
| More, or there is no baseline | a surge | refuses once an overload is proved, as before |

Three times the load passes the two marks in 90 and 340 ms, which is before a node's proof. A client with few calls often takes chance for a surge, and then behaves as it did.

A shortage ends its excuse when the oldest call has spent half of the time in which it could be served: 4.2 to 4.8 s by default. So does `MaxPending`, or a refusal at any other node.
The backlog is then cleared as a surge's is. The node is told from half of that age on.

A call that is shed for 1.2 s was refused for that alone. Now the client must be refusing anyway, or its load must be a surge of which the group has served nothing, or the call's half time must have come.

## Measured

In the model, nodes lose half of their time for 5 s, at 70% of their capacity.

| Refused | Before | Now |
|---|--:|--:|
| 4 clients | 108,788 | 0 |
| 200 clients | 112,063 | 0 |

That is TestAShortageIsWaitedOut. The model's tests of surges are unchanged. See [543](543-surges-before-and-after.md) for real ones.

## What failed

- **Half of the timeout as the limit.** With a short timeout, calls were refused one by one for lack of time before that, and all the others were served late.
- **A node that is told only at the limit.** Its proof then took 2 s more.

## The cost, and what is left

- A load that creeps past the capacity, or moves to one group at the same rate, is refused only after seconds of backlog.
- A backlog under the limit that neither grows nor shrinks just stands.
- A write under its caller's own ID still ends as `cancelled` if an election catches it in a long queue. The generator chooses all its IDs, so it shows those.
