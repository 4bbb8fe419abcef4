# 277. Reading past a command that waits

A command without credit stopped its connection's reader. So whatever stood behind it waited too, unseen:

- **A confirm,** behind thousands of holds. The Go client sends confirms first, but an ordinary connection could not.
- **A write whose verdict was due.** The head of a tagged connection is nearly always a read, or another group's write.

## Options

| Way | Result |
|---|---|
| Refuse what stands before a write that may be due | A model's prototype. Its verdicts were in time on nine cores, but it refused 42,000 of 60,000 commands, and gave some caught writes `NOTREADY`. |
| Read all of it without credit | The same model measured 687 to 907 ms, which is no gain. |
| Always read ahead | A bulk load would keep megabytes of parsed commands, for nothing. Argued. |
| **Defer the command and read on, if the connection has given a reason** | Chosen (`front/deferred.go`). It refuses nothing, and serves both cases. |

The reasons are that the connection has sent a write that goes first, or that it is tagged, uses `REQ`, and was behind at a recent election.
A deferred call starts in its turn. One that goes first waits only for others that do, so a flood of confirms gets no more credit than any other. On an ordinary connection, none passes an earlier call of its slot.
A node's credit and a proxy's window now share this path (`front/admission.go`).

## Confirms

One connection sends 15,000 writes of 300 bytes and then a release on another slot. Ten others flood the same node or proxy. All share three busy cores. These are six trials each, in two runs in turn:

| The release has taken effect after, ms | Before | After |
|---|---|---|
| At a node | 257, 282, 386, 404, 430, 501 | 122, 148, 196, 257, 267, 288 |
| Through the proxy | 521, 527, 689, 825, 858, 1,063 | 79, 112, 123, 131, 172, 307 |

The whole pipeline took 257 to 501 ms before and 318 to 573 after at a node, and 584 to 1,166 and 555 to 800 through the proxy. Without the flood, neither time changed beyond the noise.

**What it does not do.** The release's reply still waits for those before it. And a confirm does not pass other connections' writes inside the node: beside a flood, a lone confirm and a lone hold both took about 50 ms.
A resend is known only if this process has lately seen its ID. And between a proxy and its nodes, every write with a client's ID still goes first, so behind an adapter a confirm gains nothing there.

## A woken node

A node dated input by when it read it. After a freeze, input that was seconds old so passed for newer than the election. It now takes the date that package `arrival` gives to leases, which knows of pauses.

Five nodes, on a quiet 32-core machine. One is frozen while 30,000 holds and as many reads gather on 50 tagged connections. It wakes, and another is killed. The runs were in turn:

| The last verdict after its election, ms | Before | After |
|---|---|---|
| The woken node | 336, 338, 366, **403, 426, 636** | 315, 321, 329, 340, 345, 381 |
| The same, while the host took much of the processors' time | **3,003**, and a run whose harness failed | **1,666, 1,670** |
| A cold start with 20,000 | 100, 158, 321 | 97, 107, 193 |
| The same, on that noisy host | **601** | 359 |

So the woken node was in time in six runs of eight. The dates and the deferring were not measured apart. A write that is not read within two timeouts still waits its whole turn, which is why a miss is so large.

On three busy cores the node has about one, and needs 340 ms of it just to read 60,000 commands. There the last verdict took 1.1 to 1.6 s, before and after; with 12,000 holds it took 312 ms.
Serving no other group until the search was over changed nothing there (0.9 to 1.7 s), and was dropped.

## Tests

TestAConfirmPassesHoldsButNoneOfItsSlot, TestAFloodOfConfirmsGetsNoMoreCredit and TestACaughtWriteIsFoundBehindOtherGroupsCommands. The simulator's pipelines now have releases, and a planted bug lets a call pass a deferred one of its slot.
