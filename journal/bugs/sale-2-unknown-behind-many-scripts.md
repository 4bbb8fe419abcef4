# sale-2. With hundreds of long scripts waiting, the proxy still said `unknown`

**Found by** a model that tested the fix of [history-10](history-10-unknown-without-a-fault.md). d0d74786 has it too.

**How it showed.** With no fault, 600 buyers each sent one long script through the proxy, and 537 got `unknown overloaded`. So did 504 of 600 commands when 200 buyers sent a hold, a script and a hold.

**The cause.** Once requests queue, a node lowers the total that it holds, and leaves a connection that has more than its share unread. The proxy's cancellations were on that connection.

**The fix.** The proxy and the Go client send their cancellations on a second connection to the node (`engine/express.go`). It is opened by the first cancellation, and closed after a few idle seconds.
Until it is open, a copy also goes the ordinary way, so a slow or failed handshake delays nothing. It is kept out of the client's view of the node's health.

| Other option, only argued | Why not |
|---|---|
| The node takes a `CANCEL` without credit, as it does a `FATE` | One unread write ahead of it would still hold it up. |
| The node refuses a proxy's writes instead of leaving them unread | It needs new nodes, and does not help behind large uploads or at the limit on a connection's memory. |
| A second connection that is always open | It would double the connections of a fleet. |

**Result.** In the finder's script with 200 buyers and short pipelines, 854 of 1,600 writes were `unknown` before, and none after. With 600 single scripts there was none either way, in three rounds each.

**The cost.** One more connection for each node that a client is cancelling at. The first cancellations are sent twice.

**Test.** TestAProxysCancellationsReachANodeThatIsFull. Without the fix, 176 of its 500 writes were `unknown`.
