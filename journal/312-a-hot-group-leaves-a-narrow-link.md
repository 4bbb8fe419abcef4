# 312. A hot group leaves a narrow link

**The problem** is [K42](bugs/K42-the-sale-is-not-carried.md). On 15 servers, a weak machine led the hottest group for minutes, and 1.1% of the sale was refused ([198](198-the-last-sale-on-fifteen.md)).
Its clients' rounds took 200 to 375 ms, and its own queue was short. Its peers did not find it slow, since two of them were as weak.

## The signal

| Option | |
|---|---|
| The wait of replies in the node's sockets, which it already measures | It was the plan. But holds are large and their replies small, so it is the *requests* that wait: in the clients' sockets, or in a tunnel. The node sees neither. Argued. |
| TCP's round trip, less its least | A tunnel or a relay that ends the connection hides it. Argued. |
| The time that the host withholds | It says nothing of a link, and health already compares it. Argued. |
| **The clients' word** | Chosen. It covers both directions, relays, and a host whose stalls the node does not count as a queue. |

A client whose calls stand in its queue, or are refused, tells that node its round twice a second. The node counts it if the round is three times what requests stay there, plus 50 ms.
It is a *bottleneck* while it has counted eight connections, and most of its clients. So a node that is merely overloaded is none: any other would be too, and the election would come at the worst time.

## Where the group goes

Nothing shows what a follower's link would carry. So the controller tries, and remembers. After 3 s as a bottleneck, the work that a node has served is its *limit* for five minutes.
Its heaviest group, if that is a quarter of its work, goes to a replica whose limit is unknown or a quarter higher. Balancing gives no node more than four fifths of its limit, or it would hand the group straight back.
If most nodes are bottlenecks, the trouble is the clients' own, and nothing is learnt.

In a later run on 15 servers, balancing gave a hot group to a node whose host took a third of its time. So a heavy group now goes to no node that is far more starved than its leader.
Such a node, or one at its limit, also comes last among the successors for a failover. Only the model has run that.

A group that no node can carry so costs up to five handovers in five minutes. A new controller knows no limits.

## Checked

- **Real processes.** K42's test offers 10,000 holds a second from 20 clients, and narrows the leader's link to 3 MB a second. After 8 s, 35% were still refused. Now none is, unless the machine is starved.
- **The model of placement,** since the simulator runs no controller. In 300 seeds with five random links, the group comes to rest at a link that carries it, or has at least two thirds of the widest. With 64 groups, it moves once.

**Not run:** the sale on 15 servers.
