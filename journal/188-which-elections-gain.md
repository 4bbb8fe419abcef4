# 188. Which elections gain, and which copies

## Large values depose nobody

[155](155-where-the-bars-stand-now.md) counted 24 to 50 elections in a surge of 16 KiB values, and blamed suspicion. **That was wrong.** In eight traced runs on 32 cores we saw no healthy leader replaced on suspicion.
Nearly all further elections were the balancer's handovers: a lost node makes it act within 100 ms, and a surge changes the groups' weights. A few followed turns of 250 ms on a starved node, which is a true timeout.
Many of the moved groups are idle. A busy one stalls for as long as in a failover: one such handover had its run's last verdict, at 300 ms.

**A node that is overloaded is given no group for balance.** It is overloaded if most of its work as a leader is in groups whose writes stay 25 ms longer than disks and links explain.
A node that leads nothing still gets its share, and one that alone is overloaded is still relieved.

| Five nodes on two cores, in turn | Handovers during the surge |
|---|---|
| Unchanged | 6, 10, 12, 0 |
| **Overloaded by its work** | 0, 0, 0, 0 |
| Overloaded by the count of its groups, of which half are idle; another series | 7, 2, 0, 0, against 6, 0, 0, 6 |

On 32 cores, four runs had 2, 0, 0 and 0, against 2, 0, 4 and 0. Neither the rate nor the last verdict differed beyond the noise.
Never moving idle groups was only argued: they are the next sale's hot ones.

## A node that loses a fifth of its time is still deposed

[182](182-the-sale-on-320-machines.md) asked what a mild starvation costs against an election. We had a rule ready, which excused a node with idle time, and measured its premise first.
Three nodes had a core each, about two thirds busy. A program of higher priority took a share of the first one's core, in two spells of 3 s within 12.

| Taken | Write p99; the slowest, ms, as it is | If starvation deposes nobody |
|---|---|---|
| 20%, which deposed in one run of three | 4.2, 4.0, 4.0; 14, 15, 14 | 3.9, 4.2, 4.7; 15, 14, 18 |
| 35%, which always did | 3.7, 3.7, 2.6; 15, 14, 14 | 5.2, 5.3, 5.4; 13, 14, 15 |

So the present limit is about where an election begins to gain, and **we changed nothing.** These folders were in memory. On the fleet an election costs more, and so does starvation; that was not measured.

## A burst on narrow links

The audit's `narrow-burst` sends 192 values of 1 MiB to three nodes on links of 100 Mbit/s. About 134 MB must be forwarded. We counted the bytes by kind: appends and fetches were under twice what is needed, and **forwards up to eleven times.**
A probe's answer took over 50 ms in the shared queue, so origins took a relay and left it again, 900 to 1,400 times, and each change sends all open writes. They also repeated forwards whose answers waited in the leader's lane.

- **A link that has brought an echo since the probe needs no relay.**
- **A forward is overdue later by the data lane's round trip,** while that lane is full.

| | MB forwarded, three runs |
|---|---|
| Unchanged | 1,388; 1,523; 1,045 |
| The first rule | 522; 312; 812 |
| **Both** | 329; 428; 367 |

The second alone had 735 in one run. Not counting lost segments while a lane is full had 268 against 216, and is not kept.
Leaders still fall in the first seconds, about 50 elections in all, so [N6](bugs/N6-a-leader-deposed-for-its-backlog.md) stays open.

**The plan still fails.** In the two runs that we read, the links were idle after 20 to 25 s. The unserved calls that the report showed had been answered `not-applied` (`cancelled`), and the plan resends those under the same ID, which can never commit. We did not change it.

## Tests

None was changed or removed. The placement tests' model can now report queues. The new story of a full lane allows two copies of a forward: one is still repeated, where six were.
