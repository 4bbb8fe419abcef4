# 160. Bulk loading

[Journal 129](129-the-jobs-besides-the-sale.md) left loading up to 40% slower than at d6876b1. The job lasts a second, on a new cluster, so much of it is the cost of beginning.
Thousands of keys a second through the Go client, with five nodes and the caller on five cores of a busy Xeon. Each row is a sitting of its own.

| | d6876b1 | Without | With |
|---|---|---|---|
| At first | 145; 153 | 121; 126 | |
| Small indexes double; keys get huge pages after 4 MiB, not 32; the heap gets them only after 2 s of load; [158](158-stores-that-miss-the-cache.md) | 158; 148; 154 | | 136; 130; 136 |
| And a batch grows once for a whole forward | 190; 183; 155 | | 172; 146; 140 |
| **And no zeros in new segments** | 143; 149; 142; 170 | 101; 127; 125; 136 | 140; 147; 136; 141 |
| Or a second loop after 0.25 ms of backlog, not 2 | the same | the same | 123; 148; 142; 129 |
| Or copies of batches up to 256 KiB, in place of a second sync | the same | the same | 125; 126; 124; 125 |

We had guessed at the second sync, and at too few processors for the runtime. Neither mattered.
A segment is now filled with zeros only if the last ended with a batch under 32 KiB. A node with 10,000 commands a second calls a loop after 0.5 ms.

| With all of that | d6876b1 | New |
|---|---|---|
| load, client | 152; 216; 180 | 147; 209; 228 |
| load, ordinary | 184; 254; 204 | 177; 213; 255 |
| txn, client | 19.9; 21.3; 20.7 | 18.5; 20.1; 16.9 |
| set-16k, client | 6.0; 8.5; 6.3 | 5.7; 7.2; 6.5 |
| set-one, client | 1.66; 2.21; 1.60 | 1.46; 1.53; 1.34 |
| *At 703d6f87:* load, client | 174; 164; 170 | 157; 172; 138 |
| txn, client | 15.3; 16.4; 15.3 | 18.0; 15.4; 14.3 |
| set-16k, client | 4.9; 3.6; 4.3 | 4.6; 4.6; 5.4 |
| set-one, client | 1.56; 1.72; 2.24 | 1.10; 1.97; 1.60 |

Loading is now between 19% slower and 27% faster, and level on average. Transactions and a lone writer may still be a tenth behind; the disk was shared, and the runs scatter by more than that.
Reads, maps, `SCAN`, values of 1 MiB, backup and restore were level or faster.

No test was changed.
