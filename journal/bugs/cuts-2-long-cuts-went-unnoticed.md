# cuts-2. Four kinds of long cut went unnoticed

**Found by** a model that tested the fix of [history-3](history-3-a-write-that-waited-in-a-cut.md). In each, a late `DEL` undid every sale.

| The cut | Cause | Fix |
|---|---|---|
| It begins within TCP's handshake, and lasts 5 s. | There is no socket to probe yet. | A handshake whose answer was sent three times counts as a cut. Twice is what one lost packet gives, so a cut of under 3 s can be missed there. |
| Only the way to the client is cut, for 3 s. | The client's repeats of an earlier command counted as signs of it, while its `DEL` waited behind that command. | A reply that stays unacknowledged counts as silence, whatever arrives. |
| The node is frozen during the cut. | Nobody looked while the probes went unanswered. | After a look that is a second late, two more probes sent than segments received count as a cut. One is a lost packet, so here too a cut of under 3 s can be missed. |
| The client has left a large reply unread for 4 s, and is then cut off for 8 s. | TCP sends no keepalive while it has data to send, and probes a shut window ever more rarely. | None. The node gets at most one lost probe's worth of evidence. The fault model names this limit. |

For the last, to count all that blind time as a cut would refuse clients that write a whole pipeline before they read. `TCP_RTO_MAX_MS` would keep the probes coming, but needs Linux 6.15, and also ends a connection after about 15 s of silence. Both were only argued, so that case is open. No marked test shows it.

**Tests.** TestACutDuringAPauseIsFoundByItsLostProbes, TestTheFirstWriteAfterACutInTheHandshakeIsLate and TestAClientThatSendsAndAcknowledgesNothingIsCutOff. They give the rules the kernel's figures; the finder's script checked those on real links.
