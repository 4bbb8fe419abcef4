# gateway-2. A planned stop cut a pipeline, and go-redis ran it twice

**Found by** a model that tested the clients and the proxy of d0d74786. A model that checked recorded histories found it again, as history-2.

**How it showed.** In 30 clean restarts of the proxy, 7 to 15 pipelines of 5,000 holds ran twice. Tens of thousands of winners were told that they had lost.

**Cause.** On SIGTERM the reader stopped at once. The first part of a pipeline was executed, the connection ended, and go-redis sent all of it again. Nodes share that code.

**Fix.** A server that stops refuses commands with `NOTREADY`, and no longer leaves them unread (`api/stop.go`). No server can see where a pipeline ends. So it reads until the client closes,
or five seconds after it was last served. At first refusals counted too, so a client that retried kept a proxy with a timeout of a minute from stopping for two. The stop's own time bounds all of it. A connection that has sent no plain write can resend safely, and ends at once as before.
In the tester's 30 restarts, no pipeline ran twice.

| Not chosen | Why |
|---|---|
| Read until a second after catching up | The first fix. It refused for only a second, but still cut a pipeline whose client paused for longer, as a starved one may. |
| Close once the input is quiet | A client that retries at once is never quiet. |

**Cost.** A stock client that writes gets `NOTREADY` for four or five seconds of each stop, unless it closes its connection. It used to reconnect at once. The stop takes that long too.

**What no server can mend.** A stop must end, and a pipeline that is still being sent then looks like any other connection. Its library sees what it would after a kill, which is [history-16](history-16-the-guide-let-libraries-resend.md).

**Tests.** TestRefusalsDoNotProlongAStop, TestAStopWaitsOutAPauseWithinAPipeline, TestAStopAnswersTheRestOfAPipeline, TestAStoppingProxyEndsNoConnectionWithinAPipelineThatItBegan.

**Changed tests.** TestShutdownAnswersAllThatWasExecuted and TestProxyStartsBeforeItsClusterAndStopsGracefully demanded that the connection ends after the last executed command.
They now allow refusals there, and nothing else after the first. They still demand that exactly the answered writes were executed.
