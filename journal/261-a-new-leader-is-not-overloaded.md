# 261. A new leader is not overloaded

**Problem.** On [five servers](256-the-window-on-five-servers.md), each kill of the hottest group's leader refused up to 43,000 calls of a sale that was far below capacity, and 238,718 on slow links.
A burst's 440 holds were sent 1,822 times.

The model reproduces both once its nodes shed what is over their totals, and one group's new leader gets 14,400 holds beside a sale at 70%.

| Cause | Change | In the model |
|---|---|---|
| No client knew the new leader's speed, so 600 ms of its work seemed little, and the outage's backlog passed for a surge. | What gathers in the six timeouts after a change of leader is no evidence, unless the old leader was overloaded. | 40,683 refusals became none. |
| A node names its allowance when it serves. Until then it promised each of 144 clients the whole of it, so they sent again what it had shed. | A node whose total is spent names an allowance of 1. | With writes of 120 ms, 91,559 sheds became 29,705. |

Taking each shed off the client's window gained only 3%, since other requests took the place. It was not kept.

Also:

- The gift to a new leader added up over the groups that moved to it. It is now bounded for the node.
- A request that a node sheds again and again for 1.2 s is still refused. The traced refusals came from the door, and not from that rule.
- **A real overload moves with its group,** to a new leader or a new home that is saturated too. Thin clients change their homes every few seconds in a surge, and had to prove it again each time, which took up to 3 s.
- A backlog that is 1.2 s old, beyond twice its longest stall, proves an overload whatever has been excused.

| Failed in the model | |
|---|---|
| A moved overload also cleared the successor's own older backlog | Only 69 to 76% of the writes that a failover caught committed. |
| Sending those writes first, or clearing a round later, to mend that | No gain. |

## On five servers again

Four kills refused nothing, and no verdict was late. But a cold client still sent its 440 holds at once, and had 2,015 sheds in half a second.
So a shed now takes back what the window was given on trust. **That has only a unit test, and no run on machines.** One request at a time until the node serves was built too, and failed two tests that keep the allowance.
