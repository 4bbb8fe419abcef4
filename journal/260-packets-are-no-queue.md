# 260. Packets are no queue

**Problem.** With 200 and 470 clients at 80% of their closed loop, the Go client refused calls, and surges served less than 1b9dac7c ([226](226-a-longer-queue-before-a-refusal.md)).

## The cause, measured

Five nodes shared four cores of a quiet 32-core machine, and the clients had twelve. Only the window's target differs. One run each.

| | 1b9dac7c | 40 ms | 80 ms | 120 ms |
|---|--:|--:|--:|--:|
| Closed loop, thousands a second: 200 clients | 130 | 122 | 180 | 204 |
| …470 clients | 81 | 83 | 115 | 117 |
| Refused at 80% of the best: 470 clients and a kill | 64,585 | 13,037 | 210 | 0 |
| …200 clients, and jitter | 38,769 | 12,220 | 2,118 | 0 |
| …200 clients, and a pause of 500 ms | 37,897 | 2,512 | 80 | 0 |
| A surge of three times with a kill, 200 clients: % of that loop served | 159 | 133 | 172 | 185 |
| …the last verdict, ms | 278 | 258 | 366 | 622 |
| The same with 16 KiB: late verdicts | 310 | 94 | 531 | 1,178 |

So no one target will do. A node's round takes *a + bW*, where *a* is one packet from each connection, and *W* is the work that is outstanding.
With hundreds of clients *a* alone is over 40 ms. A window that takes it for a queue shrinks to its allowance, and each packet then carries one call.
With four clients, or large values, a longer queue buys nothing: four clients were served 214 and 194% with 40 ms, and 195 and 202% with 80.

## The design

- **The node leaves packets out of the queue that it reports.** It counts them beside the cost that it serves. They excuse a third of an election timeout at most, since they delay verdicts too. The target is a quarter of one.
- **The window is counted by answers, and not by the clock.** The old rate was read just after a batch of answers, when it is highest. For a client whose answers come once a round, that made the round 1.6 times the span.
- **Allowances shrink as the queue grows,** with no state. They had been halved only beyond 100 ms, in steps that swung.
- **The report follows a forming queue.** It was bounded by the quickest write of the last 200 ms, so a surge's first queue reached 243 ms in the model. It is now 118.
- **A client widens its window before it refuses.** A backlog that is older than two timeouts adds up to a quarter, until an overload is proved. Windows otherwise tend to equal shares, and the busiest node's backlog drains last.
- **What gathered while the node had room is no evidence** of an overload, nor is what a stall has left, however old it becomes.
- **A group with nothing waiting passes the door only until a whole window waits.** A thin client's groups nearly always have nothing waiting, so their calls were refused late, from the queue.

## The model

The fleet in `settle`'s tests now sets `SenderRefuses`, as nodes do, and can charge for each connection in a batch. With that it reproduced the refusals: 61,534 after a pause at 80%, and 793 in a failover.
`SenderRefuses` alone showed that a surge's queue was 115 ms, where a test allows 90. No test's limits changed.

| Failed in the model | |
|---|---|
| A target of 67 ms, and a window that shrinks by twice the queue's excess | It swung, up to 521 ms, and shares were unfair. |
| The wider window for every backlog | Patient clients always have one, and a newcomer got 58% of its share. |
| A request must fit the window whole | With windows of two writes, a quarter of each went unused. Half must fit now. |
