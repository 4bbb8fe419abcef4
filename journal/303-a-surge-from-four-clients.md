# 303. A surge from four clients

**Problem.** Four clients were served less in a surge than by 1b9dac7c, whose nodes kept a queue of 75 ms. A target of 80 ms closed the gap, but lengthened the queue of hundreds of clients too ([262](262-full-links-and-moving-homes.md#a-surge-from-four-clients)).

**The change.** A node leaves the time of packets out of its report, up to 67 ms. With fewer than eight clients packets take almost none, so it leaves out 25 ms all the same. Their queue is then 75 ms, and no other's changes.

| Three times capacity and a kill: % of the closed loop served | 1b9dac7c | Nothing left out | 33 ms | 66 ms |
|---|---|---|---|---|
| Nodes on four cores of a quiet machine | 143; 133 | 119; 130 | 129; 147 | 131; 143 |
| …late verdicts | 0; 40,846 | 0; 0 | 0; 0 | 37; 0 |
| Nodes on two cores of a busy one | 131; 99 | 117; 109 | 154; 124 | |
| …late verdicts | 0; 0 | 0; 0 | 0; 56 | |

On the quiet machine the generator lagged by 0.4 to 2.8 s in all runs but one, so those figures are weak. We took 25 ms for the late verdicts' sake. [The results](../results/overload.md) have the runs with it.

A client that is short of processor time finds its node unsaturated now and then. The first [judge](302-the-node-proves-an-overload.md) then ended the overload, and a new backlog had to prove it again. Such a period now ends none.
