# 101. A failover with fewer rounds

## The problem

A failover should cost at most 50 ms over the usual slowest operation. Detection takes about 30 of those, and must not be quicker, or healthy leaders fall. Two rounds in the rest repeated what was known.

## No pre-vote after the standings

A pre-vote asks whether a majority has no leader, is in no later term and has no newer log. Each [standing](03-succession.md) has just said all that. The one thing that it adds is that the candidate can be heard.

| Option | Verdict |
|---|---|
| Turn pre-votes off | Argued. A voter that hears all and reaches none would raise its term with each campaign, and depose a leader when it is heard again. |
| Skip it once the rivals' standings say that they hear the candidate | Argued. That takes one more message, so it saves only half of the round. |
| **Skip it in the first campaign after a loss, counting rivals that the health monitor does not suspect** | Built. Echoes show that those links work both ways. A mistake costs one term. |

Raft is unchanged: the replica hands it the pre-votes that the standings amount to. The proof leaves pre-votes out, as a rule that only forbids more, so it covers both ways.
The simulator's seeds run the new way. Its stories choose their candidate by dropping pre-votes, and seven of them could no longer be told. So a story has `AlwaysPreVote` for as long as it censors messages.

## The resend goes with the question

The client asked `FATE` about a caught write, and sent it again after the answer. Now it sends it to the new leader at once, fenced to the new term, and the outcome table lets only one attempt take effect.
If the resend gets anything but `committed` while the question is open, the client asks again. So it says not-applied only once both have failed.

It does not do so for `Once`, for a write with a lease (the proxy's plain writes), if the group is loaded or its rounds are slow, or if the term has risen by more than one. After a loss of writes terms leap, and only the question can tell that an attempt is among the lost.

## Tests that changed

| Test | Change |
|---|---|
| TestNoOrderOfEventsGivesAWrongAnswer, TestBurstsGetNoWrongAnswer, TestImpatientBurstsGetNoWrongAnswer, TestWritesThatEndWhileBlockedGetNoWrongAnswer | Their model failed any `FAILFAST` attempt beside one that had taken effect, or might. It now allows one case: the other was fenced to the term just before, and took effect in it. One that may yet take effect still fails them, and their checks of the answers are the same. |
| Every story of the simulator that sets a censor | Its text is the same. While the censor is set, campaigns have a pre-vote, as they had. |
