# 402. Where a cart's time goes

Carts of three tags were to sell at twice the rate of 1b9dac7c. [They reached 1.5 to 1.8 times](284-the-server-runs-the-cart.md#measured), and that entry blamed the client's polling. **The aim is still missed, and polling is not the main cause.**

All runs had the load of `BenchmarkCarts`, on five nodes with 64 groups and 32 cores. The two builds ran in turn, three times. Every cart was sold.

## The parts

At f7a66b02, with counters in the Go client. Times are means, in ms, of the run with the median rate.

| Buyers | 1 | 128 | 1,024 |
|---|--:|--:|--:|
| 1b9dac7c, carts a second | 61, 55, 66 | 2,089; 2,047; 2,100 | 7,906; 8,915; 8,975 |
| f7a66b02 | 100, 104, 108 | 3,626; 3,734; 2,954 | 12,416; 14,690; 14,402 |
| The three holds | 2.1 | 8.2 | 17.9 |
| `CART CONFIRM` | 1.8 | 6.7 | 12.5 |
| Pauses of the client | 4.4 | 14.0 | 27.3 |
| Its looks | 1.3 | 6.3 | 13.4 |
| Looks for a cart | 1.14 | 1.05 | 1.23 |
| A cart in all; what twice the old rate allows | 9.6; 8.2 | 35; 31 | 71; 57 |

The first look nearly always found the cart sold, so the pause of two confirms' time seemed too long. A read takes nearly as long as a write, probably since a node with writes to many groups reads its clients only every 3 ms.

## Other times to look

One process tried each schedule for 1.2 s. That code was not kept. Times are multiples of the confirm's. *Mean* uses the client's recent confirms, and not the cart's own. With *overlap*, a look begins at that interval whether or not the last has ended.

| First look | One buyer | 128 | 1,024 | Looks, with 128 |
|---|--:|--:|--:|--:|
| 1b9dac7c; medians of three such spells | 49, 61, 50 | 1,919; 2,078; 2,004 | 6,484; 9,378; 8,598 | |
| 2, as it was; run first | 90, 109, 95 | 2,894; 2,999; 3,038 | 12,015; 11,806; 11,742 | 1.1 |
| 2; run last | 110, 104, 103 | 3,145; 3,060; 3,027 | 13,100; 12,971; 11,979 | 1.1 |
| **1.5** | 100, 115, 101 | 3,221; 3,243; 3,144 | 12,875; 12,941; 12,837 | 1.2 |
| 1 | 101, 117, 106 | 3,194; 3,289; 3,229 | 13,222; 13,415; 12,840 | 1.6 |
| 1.5, mean | 102, 120, 109 | 3,235; 3,414; 3,241 | 13,321; 13,152; 12,710 | 1.2 |
| 1.25, mean | 99, 111, 110 | 3,322; 3,279; 3,217 | 13,245; 12,988; 12,953 | 1.3 |
| 1, mean | 98, 113, 102 | 3,066; 3,276; 3,256 | 13,279; 13,752; 12,695 | 1.6 |
| 0.5, mean | 95, 117, 113 | 3,229; 3,356; 3,299 | 13,564; 13,178; 12,474 | 2.0 |
| 1.25, mean; overlap 0.5 | 106, 122, 120 | 3,340; 3,341; 3,197 | 13,385; 13,225; 12,415 | 2.6 |
| 0.75, mean; overlap 0.5 | 106, 125, 114 | 3,252; 3,353; 3,186 | **3,176; 2,817; 2,018** | 3.4 |
| 0.75, mean; overlap 0.25 | 112, 124, 121 | 3,300; 3,235; 3,092 | **6,754; 7,034; 4,092** | 5.9 |

The first look now comes after 1.5. That gains about 5% with 128 buyers, and nothing certain otherwise. A mean would add shared state for 2% more.
Overlapping looks gain a lone buyer a further tenth. But with many buyers they collapse: slow looks cause more looks, which makes them slower.

## What is left

With 128 buyers, even a look every quarter of a confirm's time learns the result only 20 ms after the confirm's reply. So the lock and the sale each take about as long as a client's write, though they wait for no intake. Why was not traced: each is the slowest of three forwarded writes.
A cart thus takes over four rounds of 8 ms, where the old one took nine of 7. A `CART WAIT` that the finisher wakes would save at most the 2 ms between two such looks and part of a read, by arithmetic. That would give about 1.8 times with 128 buyers, and was not built.

Twice needs a round fewer, such as a lock that is sent beside the record. That changes the protocol's invariants, since a part could then be locked by a cart that has no record.
