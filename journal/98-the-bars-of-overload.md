# 98. Judging every write that was offered

## The problem

The timed checks could be passed by doing less. `bench faults backlog --strict` judged only the writes that a node had *taken* by the election, and one fix (F16) passed it by taking fewer.
`overload-kill` timed the first verdict, of all groups together, from intervals of 10 ms. It could not see a write that was refused once and then committed late, and did not ask how many commit.
Refusing 51 to 89% of the writes that a failover caught met every target. The five-machine report marked runs with a noisy host as `STOLEN`, and so hid that such a host halved the rate.

## What is judged now

- The generator writes a line for each write (`bench --writes`): its group, when it fell due, and when its caller had the last answer. A write that never left the client is in it too.
- A write is timed from the first election *of its own group* that found it open. The elections come from the nodes' logs.
- A write is *caught* if it was open at the fault, in whatever group. Four in five must commit.
- A backlog's writes are all timed, read or not, and their keys are read back afterwards.
- Capacity is the rate of a closed loop, which is higher than the best open rate, so a slower build does not get an easier surge. Give `--capacity` for the higher of two builds.

## Options

| | Why not |
|---|---|
| Histograms by group and interval, which `--by-group` has | A refusal is "never" there, and an interval blurs the election by its length |
| Running the sale inside `bench faults` | Delayed packets pass through that process, and the file also serves runs on several machines |

The first run, of the code with admission, on two cores of a busy machine at three times capacity: none of 1,330 writes was late after a freeze, but only 75% of 4,217 caught ones committed. The old check would have passed it.

## A changed test

TestASurgeWithAKill keeps its five cases, on single writes in place of a timeline. Its limit for "usual again" fell from 2 s to 1 s, and it has four more cases.
