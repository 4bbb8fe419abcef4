# 515. One home, whatever happens

It changes the rules of [265](265-homes.md), [310](310-failovers-among-many-clients.md) and [357](357-homes-for-hot-groups-and-weak-hosts.md).

## The problem

On 15 servers with 470 clients, the writes that a crash or a silent zone hit took 2.5 to 4 s, and millions were refused ([417](417-the-last-runs-on-machines.md)).
`verdict bench faults` can now give each node's link a cost for each packet (`--node-packets`), and stop all nodes at random (`--stolen`). One cell on five cores then fails as those machines did:

    verdict bench faults cut-zone --groups 22 --keys 20000 --clients 120 --rate 60000 --node-packets 13000 --stolen 0.5

Its slowest writes took 3.3 and 3.4 s. The clients' writes to their sockets rose from 7,000 a second to 35,000, and they sent about as many requests again as were new.

## The design

- **All that a group sends goes to its home:** resends, questions, cancellations and searches too, with or without a leader. When the home fails, all that it had goes to the next.
- **A home without a leader is waited for,** for half a timeout. In an election every other node would refuse too.
- **No trouble ends the use of homes.** A node in trouble comes last in the order, and wins its clients back one by one over 2 s. A backlog is no reason to go to leaders.
- **A stalled group stops counting in its home's window,** and waits in the client. It used to go to its leader, which was most often the dead one.
- **The gap between a client's packets goes by its commands.** It went by the replies. In a fault those are pongs and refusals, which come at once, so the gap fell to nothing.
- **A resend from a client that keeps its own credit waits for no second credit at the origin.** One that waited held up all writes behind it, and those were refused after 100 ms.
- **A crowd's idle connections hear of leaders late,** within a second, or 125 ms while a node is avoided. A failure still wakes all.
