# 195. The pace slows few callers

[Journal 160](160-bulk-loading.md) could not say whether transactions and loading were slower than at d6876b1. These are the jobs of `results/callers`, on 32 quiet cores, four times in turn, in thousands a second.

| | Go client | Ordinary connections |
|---|---|---|
| *Loading:* d6876b1 | 211, 200, 193, 187 | 220, 216, 206, 204 |
| **Today** | 220, 237, 225, 227 | 213, 210, 197, 209 |
| A further loop after 0.15 ms, from 2,000 commands a second | 224, 228, 233, 222 | 257, 225, 212, 246 |
| *Transactions of 64 callers:* d6876b1 | 14.9, 15.2, 14.0, 14.8 | 14.0, 14.1, 12.9, 14.1 |
| **Today** | 14.0, 13.9, 13.4, 13.6 | 10.8, 10.5, 10.4, 10.6 |
| No intake of 3 ms below 36,000 writes a second | 14.3, 13.9, 14.2, 14.9 | 11.7, 10.6, 10.6, 10.6 |
| No pace at all below that, and the further loop | 16.7, 15.5, 16.0, 16.8 | 13.1, 12.3, 13.7, 13.2 |

Loading is 15% faster through the Go client, and level through ordinary connections. On four saturated cores it was between level and 15% slower: a key takes the servers 31 µs there, not 27.

**Transactions are 8% and 24% slower, and most of that is the pace.** 64 callers write to enough groups to be made to wait, yet each group gets about one write at a time, so waiting gathers little.
One node shows it best: 17.5 thousand a second, against 30 at d6876b1 and 28 with the last row.

The last row is a trade, and **is not adopted.** With five nodes on four cores it did 9.2 thousand, against 9.9 today and 11 at d6876b1.
Three nodes on four cores took up to 16% more processor time for a sale of 50,000 or 100,000 a second, for a median write that was 4 to 14% quicker.
On 32 cores, where more loops can be woken, its cost was not measured. It also leaves ordinary connections 6% behind.

The rest is processor time: 332 µs a transaction on five nodes, against 306. Of what is new, the leader's decisions take 9, the controller's reports just after a founding 7, the index of tags 5, collection 5 and the feed 3.

No test was changed.
