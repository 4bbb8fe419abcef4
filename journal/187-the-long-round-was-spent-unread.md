# 187. The long round was spent unread

## The problem

[170](170-late-writes-are-sent-early.md) found that late writes were sent at once, and then had one round of 330 ms or more. Three rules in the client did not help.
A throwaway build now stamped every write at eight places, and every entry at three, in clients and nodes on one clock.

## Where the round goes

Five nodes on four cores, 200 clients, 3 C and a kill, at 72943cd1. Means in ms, over three and four runs.

| | Unread | Until its shard's turn | Until proposed | To the followers | Their sync | Their answer | Apply and reply | To the caller |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| A write in the surge | **84–104** | 6–8 | 2–3 | 13–19 | 34–49 | 16–21 | 9–12 | 7–27 |
| The 40 last after an election | **18–220** | 3–20 | 0–3 | 10–32 | 21–53 | 6–15 | 6–7 | 1–37 |

On two cores, a run with 1,275 late verdicts had 420 ms unread. The loops had found those sockets ready, and their readers stood in the queue of tasks.
A round read from clients for 2 ms, by the wall clock, and then did all of its other work, which takes far longer on a starved node. So a client had its turn only after many rounds.
The governor timed requests from their reading. It saw no queue, and kept the span long: that is why "a short span does not ensure a short round".

A second cause showed on one core and with large values: up to 226 ms to reach the followers, against a usual 12 to 39. Raft sends a new leader's first append, and nothing more until that is synced and answered.

## The rules

1. **A round reads every client that is ready.** It stops only after 20 ms, when heartbeats are due.
2. **What input still waits for a loop counts as a part of the node's queue.**
3. **A new leader sends its entries without waiting for the first answer.** It replaces the special case for the term's second entry. The proof's `append` already takes any of a leader's entries at any time, so it stands.

The last verdict after an election, inside the client, in ms. These ran on 72943cd1, two at a time, and half of them on a noisy host.

| | The last verdict | Unread, of the 40 last |
|---|---|---|
| Unchanged | 304, 270, 291, 348 | 177, 18, 102, 220 |
| Rule 3 alone | 303, 540 | 122, 302 |
| Rule 1 alone; with rule 3 | 216, 235; 178 | 8, 10; 8 |
| Rule 1 without its limit; with rule 3 | 164, 158; 231, 197 | 32, 11; 25, 9 |
| Rule 2 alone | 203 | 91 |

Rule 3 shows no gain here, since clients take about as long to arrive as the first entry to commit. It does [for a burst](189-a-new-leader-takes-over-the-total.md).
We kept rule 1's limit, since thousands of connections could otherwise hold up a node's heartbeats. Giving large values any number of cores, in place of `api.cores`, changed nothing.

## On the day's final code, P1 stays open

Meanwhile a64d9385 stopped a refusing client from taking the shortest span. These runs have both changes, against 72943cd1 (`git show f7a66b02:results/current/surge.txt` has all of them). They leave out those in which the host took over 40 s.

| The last verdict inside the client, ms | 72943cd1 | Rules 1 and 3 | All three |
|---|---|---|---|
| 384 B | 297, 203, 220, 378, 334, 205, 419 | 324, 307, 347, 313, 354, 285, 311, 274 | 302, 178, 389, 220, 298, 373 |
| 16 KiB | 268, 253, 373, 206, 202 | **475, 615,** 375, 280 | 295, 323, **540** |

- With small values about a quarter more is served in a surge, and the last verdict is no sooner. Counted from when a call was due, two of the six runs had late verdicts, as had three of the old code's seven. The generator was 74 and 1,384 ms behind in those two.
- **With large values the new code is worse.** We did not find which change does that. On two cores, three runs took 276 to 368 ms with the three rules, and 270 to 551 without.
- These builds still had [189](189-a-new-leader-takes-over-the-total.md)'s room, which is now gone.
- A closed loop of 200 clients served 150,000 and 162,000 a second with rule 1, and 163,000 and 161,000 without. `flood` met its bar either way.
- TestVerdictsArePromptInASurge failed once in eight runs, and keeps its mark.

The governor now sees the whole queue, so its target decides the round. 50 ms for all senders, in place of 75, gave 223 ms against 373 in the one calm pair, and was no better with large values. It needs runs at 0.7 C on a calm host.

No existing test was changed or removed.
