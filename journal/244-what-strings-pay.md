# 244. What strings pay for collections

The bar is that the sale's rate falls by at most 2%. [Entry 240](240-collections.md#what-it-costs) has the core's time on a busy machine.

On a quiet machine with 32 cores, 1b9dac7c and dcd909a8 ran in turn, three times each. No answer was wrong.

| | 1b9dac7c | dcd909a8 |
|---|--:|--:|
| Thousands a second, with 2M keys and 60,000 in flight | 2,228; 2,949; 3,229 | 2,691; 2,959; 3,183 |
| The same, for each second of processor time | 139; 172; 188 | 162; 174; 186 |
| Thousands a second, from 470 clients in a closed loop | 537; 617; 622 | 582; 624; 649 |
| p99 at 240,000 a second, in ms | 11.7; 10.6; 10.9 | 10.9; 10.4; 9.5 |

The host stole 12 and 10 s of processor time from the first pair. No loss shows, but the runs differ among themselves by more than 2%, so they do not prove the bar.
They also hold every change between the two commits, and not collections alone.
