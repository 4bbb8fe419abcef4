# 347. Signals for balancers, and limits that move

## `PING`

**Problem.** `PING` said `PONG` at an empty node that waited to be admitted. HAProxy's Redis check kept that node, and 30 of 90 holds failed.

`PING` now says `NOTREADY` until a node has known a leader of one of its groups, or a proxy has reached the cluster. It never fails after that: the Go client pings to learn that a node is alive, and libraries close pooled connections on a failed `PING`.
`ECHO` always answers. `INFO` still says `loading:0`, since ioredis would hold back all commands for as long as it said 1 (read, not run).

## `/readyz`

**Problem.** It failed while any of a node's groups had no leader. With five nodes, one dead group made a balancer eject all of them, and every election ejected them for a moment.

| Option (argued) | Result |
|---|---|
| Pass if any group has a leader | A node that was emptied would be ready before it had rejoined a dead group. An operator would then empty the next, which loses that group's writes. |
| A second path for balancers | Those who use the usual path would still lose every node. |
| **Strict until the node has rejoined; then pass while most of its groups have leaders** | Chosen. A node that is cut off still fails. The text says `ok, but…`, for those who wait for every group. |

A node that starts while a group is dead stays unready. After a power cut that leaves one group dead, that is every node; `PING` passes there.

## Memory

A node read `memory.max` once, and ignored `memory.high`. With 3 GiB in the latter, its data could take 62.5 GiB.
It now takes the least of both, in its cgroup and those above, every 2 s. A file that cannot be read counts as it last was, or a process that has run out of files would lift its own limit.
The limits on data and on the heap follow. The budgets of connections and of the feed keep their sizes until a restart, and so does a proxy.
This was tested with files in a temporary folder, and with a node whose meter a test sets, but not in a real cgroup.

## Warnings

`status` and the log name a node whose folders are on tmpfs or ramfs. They also name one whose kernel does not time a TCP handshake, which a node tries over loopback at its start.
Waiting for the first client to show that would warn only once the sale had begun. The second warning was not run under gVisor.

## `GROUP g`

Our clients name a group by any of its keys. If groups are ever split, a sibling could then answer `not-applied` for an ID that it never saw.
So from level 11 on they add `GROUP g` to `CANCEL`, `FATE` and `TERM`, and a node refuses a key of another group. That adds 19 bytes to a write of the Go client.
A client's `Cancel` sends the write's own key, which stays right after a split.
