# 357. Homes, for hot groups and weak hosts

## The problem

Fifteen servers form three sets of five with the same groups, so a client needs three [homes](265-homes.md). Its packets suggested about eight busy connections. And a server whose host took half of its time kept its clients.

- **A hot group left its home.** The hottest has about a third of its set's requests, and a group went to its leader once it had a third of its home's window. All 470 clients then sent to that leader, found it slow, and spread their reads over its four followers too.
- **No client left a weak home.** It looked only at the first node of its order, and only at the queue that this node reported, which leaves out a queue in the link. Where a zone has one node of the five, a new draw gave that node again.

## The design

- A group leaves its home only if it has also *stalled*: it has served nothing for half a timeout. A burst now waits at the home with the other groups' calls, as it would at a leader that they share. Reads at a home are never spread, since the homes are.
- Four times a second, a client compares its nodes by its own clock, with the wait for each one's window. It leaves the slowest with a chance that grows with the lag, beyond one and a half times the quickest.
  That node then comes last for 20 s, even behind other zones. Bytes between zones cost money, but a refusal costs a buyer.

## Measured

Fifteen servers at 2.4 million operations a second, with [the gap](356-a-gap-between-packets.md). Three of them lost about half of their time to their hosts. Each figure is of 4 s.

| | Median write, ms | Thousands refused |
|---|---|---|
| Hot groups stay, and clients leave no home; a run of its own | 82; 56; 52; 50 | 1,377; 1,238; 1,225; 728 |
| Clients leave slow homes, and hot groups go to their leaders | 68; 80 | 497; 1,368 |
| Both | 103; 52; 51; 47; 49; 48 | 1,693; 294; 78; 20; 258; 0 |

The first of those six came soon after the start. Refusals took about 15 s to end, and in the later ones only reads were refused, which points to clients that stayed too long with a weak home.
So the rule now counts the wait for the window too, and is twice as steep. [355](355-where-the-time-goes.md) has the runs with that.

## An overload that fed itself

At first a group also left if it had a request that was a whole timeout old, or a window's worth waiting. The runs above had that rule. After a drain in the whole sale, one set's nodes went from 17,000 client packets a second to 38,000, and stayed overloaded to the end.
One run then offered 4.2 million a second, and changed the rules every 6 s, three times round. Its hosts took 6% of the median server's time.

| | Millions served a second, in 4 s |
|---|---|
| That rule | 3.58; 2.84; 2.91 |
| …only while the home has no queue | 3.22; 3.17; 3.16 |
| …and a gap that may grow with the clients, to 47 ms, in place of that | 3.38; 3.38; 3.15 |
| Only a stalled group leaves | 4.03; 2.92; 3.70 |
| **That, and the longer gap** | 3.67; 3.83; 3.68 |
| Both, and clients leave homes seven times as slowly | 3.57; 3.65; 3.41 |

Those figures are the offer less the refusals. Some node still received 42,000 to 76,000 packets a second. Resends and questions go to leaders, which is my guess at the cause.

## Tests

| Was | Now |
|---|---|
| TestAGroupTakesOnlyAPartOfItsHomesWindow | TestAStalledGroupTakesOnlyAPartOfItsHomesWindow has the same numbers, after half a timeout without an answer. That a burst leaves was the mechanism that has gone, and TestAGroupThatIsHotOrSlowStaysAtHome has its scenario. |
| TestClientsSpreadOverTheNodesAndLeaveOneWithAQueue | The same limits, with the queue as a reply time. |
| In the simulator, all nodes reported a long queue, so that homes changed often. | A lag goes from node to node. |
