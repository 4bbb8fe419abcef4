# gateway-2. A planned stop cut a pipeline, and go-redis ran it twice

**Partly mended.** No marked test shows what is left.

**Found by** a model that tested the clients and the proxy of d0d74786.

**How it showed.** In 30 clean restarts of the proxy, 7 to 15 pipelines of 5,000 holds ran twice. Tens of thousands of winners were told that they had lost.

**Cause.** On SIGTERM the reader stopped at once. The first part of a pipeline was executed, the connection ended, and go-redis sent all of it again. Nodes share that code.

**Fix.** A server that stops refuses commands with `NOTREADY`, and no longer leaves them unread (`api/stop.go`). No server can see where a pipeline ends. So it reads until a second after it has first
caught up, and beyond that while a command is unanswered, half read or waiting in the socket. The stop's own time bounds all of it. A connection that has sent no plain write can resend safely, and ends at once as before.
In the tester's 30 restarts, no pipeline ran twice.

| Not built | Why |
|---|---|
| Refuse until the client closes | Pools never close an idle connection, so every restart would refuse commands for six seconds. |
| Close once the input is quiet | A client that retries at once is never quiet. |

**Cost.** A stock client that writes gets `NOTREADY` for about a second of each stop, where it used to reconnect at once.

**What remains.** A client that pauses for over a second within a pipeline, exactly between two commands, still meets the end of its connection.

**Tests.** TestAStopAnswersTheRestOfAPipeline, TestAStoppingProxyEndsNoConnectionWithinAPipelineThatItBegan.

**Changed tests.** TestShutdownAnswersAllThatWasExecuted and TestProxyStartsBeforeItsClusterAndStopsGracefully demanded that the connection ends after the last executed command.
They now allow refusals there, and nothing else after the first. They still demand that exactly the answered writes were executed.
