# 358. Leaders, by what a host leaves

## The problem

In a sale on fifteen servers, two of one set of five lost 50 to 60% of their time to their hosts, and two lost about 5%. The balancer gave one of the weak two the hottest group, and they kept nine of that set's 22 leaderships.
Over a third of the sale was refused ([355](355-where-the-time-goes.md)). No rule caught it:

- A node is *slow* if it is twice as bad as the upper quartile of the others, so two weak nodes excuse each other.
- Only the weakest member of a group is spared, and only after a spell of slowness.
- A hot group leaves a *bottleneck*, but not while most nodes are one.
- An overloaded node is given nothing, and the sound ones were overloaded too.

## The design

Those rules each ask whether a node is bad. The kernel of a virtual machine says by how much, so the balance now weighs it.

| Of the time that a server wanted, its host withheld | It sent at most, MB a second | 230 times the square of the rest, over that of the first row |
|--:|--:|--:|
| 9% | 230 | |
| about 30% | 130 to 150 | 136 |
| about 65% | 20 to 40 | 34 |

That is a rough reading of one run. So a group weighs more at a node by the square of what its host leaves, against the median node's, from one and a half times on. A move to a node that is twice as good is not rationed, and is made even if that node is busy.
The share fades with the processor time that the machine asks for, and not with the clock. So a node that has been relieved is not soon taken to be well.

A drain chooses its targets by the same measure, since one gave three replicas to a server that had lost half of its time. That was tried only in the model.

Waits for other programs on the same machine are left out. They follow the load, so whichever node leads would look worst.

In the model, two weak nodes of five lead under a tenth of a skewed sale after 5 s, and get their share back once they are well. [355](355-where-the-time-goes.md) has the runs on machines.
