# cuts-2. Four kinds of long cut went unnoticed

**Found by** a model that tested the fix of [history-3](history-3-a-write-that-waited-in-a-cut.md). In each, a late `DEL` undid every sale.

| The cut | Cause | Fix |
|---|---|---|
| It begins within TCP's handshake, and lasts 5 s. | There is no socket to probe yet. | A handshake whose answer was sent three times counts as a cut. Twice is what one lost packet gives, so a cut of under 3 s can be missed there. |
| Only the way to the client is cut, for 3 s. | The client's repeats of an earlier command counted as signs of it, while its `DEL` waited behind that command. | A reply that stays unacknowledged counts as silence, whatever arrives. |
| The node is frozen during the cut. | Nobody looked while the probes went unanswered. | After a look that is a second late, two more probes sent than segments received count as a cut. One is a lost packet, so here too a cut of under 3 s can be missed. |
| The client has left a large reply unread for 4 s, and is then cut off for 8 s. | TCP sends no keepalive while it has data to send, and probes a shut window ever more rarely. | While replies wait for the client's window, a silence of 1.9 s counts as a cut. So does a look that is a second late. |

**The last was mended later.** The node gets at most one lost probe's worth of evidence, so it must refuse a client that was cut off and one that only did not read, or serve both.
We had feared that this would refuse clients that write a whole pipeline before they read. But their input ends the silence.
On real nodes and proxies, clients left a reply unread for 0.3 to 7 s, and were then cut off for 2 or 8 s. Their `DEL`s undid 26 sales of 30 before the fix, and none after.

**That missed the second and the fourth case together,** as a model that tested it found. With only the way to the client cut, its repeats of a command ended each silence, and no reply was on its way to stay unacknowledged.
So behind a shut window, a repeat now counts as a cut, if the client is heard half a second or more after its last new bytes. The finder's `DEL`s undid 18 sales of 24 before that, and none after. TestRepeatsShowAOneWayCutOfAClientThatReadsNothing fails without it.

**Its cost.** With no cut, a client that had left the reply unread for 7 s had its next write refused, in four tries of four. The write after that was served. After 4 s or less, none of 16 was refused. By reading, its writes that still wait at the node are refused too.
A client that reads slowly is as silent, since its machine reopens the window in large steps. That tester's clients read 1 KB every 20 to 100 ms, and 4 of 20 had a write refused.
Behind a shut window, one lost acknowledgement can pass for a cut too, since the kernel does not tell the time of the repeat from that of a later answer to a probe. A model that tested this had 13 and 14 of 108 next writes refused, and none before.
With 2% random loss it saw no change, and with 5%, 14 refusals in 1,180 rounds against 7.
`TCP_RTO_MAX_MS` would keep the probes coming, and so spare that client. But it needs Linux 6.15, and also ends a connection after about 15 s of silence. It was not tried.

**Tests.** TestACutDuringAPauseIsFoundByItsLostProbes, TestTheFirstWriteAfterACutInTheHandshakeIsLate and TestAClientThatSendsAndAcknowledgesNothingIsCutOff. They give the rules the kernel's figures; the finder's script checked those on real links.
The last case has TestTheSilenceOfAClientThatReadsNothingIsACutBeforeTwoSeconds and TestACutDuringAPauseIsAssumedIfTheClientReadsNothing, which fail without the fix. TestTheKernelTellsOfAClientThatReadsNothing asks a real socket.
