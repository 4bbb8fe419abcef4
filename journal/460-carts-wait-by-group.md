# 460. Carts wait by group

**The problem.** A list's finisher began carts in order, while their steps took less than 16 MiB. A step for a dead group stays under way, and its run kept its whole size.
So about 30 season tickets stopped a list ([cart-2](bugs/cart-2-carts-of-a-dead-group-stopped-all.md)). A step that failed did the same ([input-5](bugs/input-5-a-failing-step-stopped-a-list.md)).

**The options.** These were argued, and only the last was built.

| Option | Why not |
|---|---|
| Park a run whose group has no leader | It needs a judgement of that group. One that has a leader and no room stops the list as before. |
| Charge a whole run to each of its groups | Carts that wait for a dead group would fill the shares of their healthy ones. |
| Skip such carts, and search the sorted set again | Each search costs as much as the backlog, and a busy group needs one after every step. |
| Charge each step to its group, while it is under way | Chosen. |

**The design.** A group's share is half of the 16 MiB divided by the groups, and at least 128 KiB. A cart begins only if all of its groups are below theirs. Otherwise its name waits in a queue of the first that is not.
No timer or suspicion is involved: a group that does not serve simply never gets below its share.

- A cart that has waited once gets twice the share. Two busy groups could otherwise pass it to and fro.
- A run is charged only for its open steps, so many can grow at once when a group returns. Beyond 32 MiB, a run is dropped between two rounds, and its cart waits. Every step may be repeated, so that is what a new leader would do.
- The queues hold names, which take far less than the same carts do in the group's state.

**What it costs.** By the sizes, a hot group can have about 150 small steps of each list under way, or 2,400 in all. That was not timed.
With more than 64 groups down, their shares can still fill the budget.
