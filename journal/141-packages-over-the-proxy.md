# 141. Packages over the proxy

## The problem

Gateways in Python and Node copied an example's loop over nodes. It waited a second for a frozen node, and gave only true, false or an exception.

## The design

The packages send `REQ id` to one proxy, which deals with nodes. What remains is to resend under that ID when the proxy itself restarts, and to give the answer a type.

- An error speaks only for its own attempt. So it raises `Refused` only at the first attempt, and is `Unknown` after a lost one.
- A Python outcome raises if it is used as a truth value, since `if v.hold(…)` would otherwise always pass.
- The Java example uses only the JDK. Neither Debian 12 nor conda-forge has Jedis, so CI could not install it. Jedis is untested.
- Node's package has a copy of the cart's script, which `.ci/lint` compares. npm packs no links. A `prepare` script worked, but npm warns of such scripts, and users turn them off.

## Node's connections

The first version took the old example's rule: a connection for each command, so that a waiting group holds up no other. That was a wrong guess, since nothing bounds the calls of a Node program.
A group is a range of slots, so one pipelined connection for each of 64 ranges keeps groups apart too. If the number of groups does not divide 64, a waiting group also delays those that share a range with it.

| Three nodes, proxy and client on four shared cores | For each command (26d699bd, one run) | For each range (three runs) |
|---|--:|--:|
| Holds a second, one caller | 747 | 658 to 772 |
| 64 callers | 4,873 | 16,682 to 17,673 |
| 20,000 holds at once | 84 committed, the rest unknown, in 7.9 s | all committed, in 0.58 to 0.63 s |

Python keeps redis-py's pool, which its threads bound. One caller makes 882 to 993 holds a second. The suite passes on redis-py 4.3.4, and on 7.4.0 with hiredis.

## One suite

Each language has a driver that reads calls as lines, so the stories, faults and checks exist once, in Go. It takes about 15 s on four cores.
The packages are built and installed first, so a file that they fail to ship fails the tests.

## Tests that were changed

| Test | Change | Why |
|---|---|---|
| `TestExamples` | Python and Node go through a proxy that is given the same dead node. Java is added. | They now use the packages. |
| `TestTheNodeExampleOutlivesOneWaitingGroup` | Now `TestTheNodeClientOutlivesOneWaitingGroup`. It also holds a seat while the other write waits. | The example's class is gone. |
| `TestThreadsThatShareThePythonExampleLeaveAFrozenNodeTogether` | Replaced by `TestThreadsThatShareThePythonClientAllOutliveAFrozenNode`, with a real frozen leader and a counter. It no longer counts waits. | It mocked the example's list of nodes, which is gone. |
| `TestStockClientsBehindAProxyNoticeNoFault`, `TestProxyHasTLSAndUsersOnBothSides` | Some lines moved into helpers, unchanged. | New tests share them. |
