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

## Where the time goes

On a quiet 32-core machine: five nodes with two cores each, at 432,000 operations a second, half of a closed loop's rate. The nodes then use 1.4 cores each, and the usual slowest operation takes 23 to 40 ms.
The stages are from added log lines, in ms after the fault: the range, over the faults, of the median group's time. The last two columns are each fault's slowest operation.

| | Faults | Leader given up | Campaign | Votes asked | Elected | Term closed | Write | Read |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Kill, before | 2 | 0–1 | 8–14 | 15–21 | 24–27 | 36 | 78–91 | 78–89 |
| Kill, now | 5 | 1 | 5–10 | 8–15 | 13–22 | 20–30 | **38–57** | **48–66** |
| Freeze, before | 4 | 31–44 | 36–50 | 41–60 | 48–64 | 56–73 | 104–121 | 91–127 |
| Freeze, now | 14 | 29–42 | 33–48 | 35–55 | 42–64 | 51–75 | 68–116 | 82–127 |
| Cut, now | 5 | 28–43 | 34–54 | 37–56 | 42–64 | 47–76 | 75–157 | 82–146 |
| A zone is cut, now | 4 | 34–39 | 37–45 | 40–49 | 46–55 | 54–65 | 81–102 | 98–115 |

**A kill meets the target, and so does a zone. A freeze and a cut miss it,** by about 20 ms in the median fault.

Each change by itself:

| Change | The stage that it shortens | Without | With |
|---|---|--:|--:|
| No pre-vote | From the campaign until votes are asked for, which includes a sync | 5–11 | 2–7, mostly 3 |
| The resend with the question | From the close of its group's term until the slowest write commits, in four cuts each | 34–60 | 20–45 |
| No pacing of turns for 100 ms after a suspicion; not kept | From giving up the leader until the term is closed, in five freezes each | 18–28 | 17–34 |
| Reads go to the new leader at once, and leave the follower that holds them; not kept | The slowest read less the slowest write, in five freezes each | 4–17 | −20 to 4 |

The last made reads no later than writes. But in those runs the writes were slower, and the new leader had turns of 20 ms; detection was late in them too, so we cannot say which was the cause. No run showed a gain in the slowest operation.
We first put the resend's gain at 30 ms, from freezes. But the run without it had happened to detect 20 ms later, and a longer outage leaves a longer backlog.

## What is left

- **Detection, 30 ms, and 50 to 60 in three of nine runs of freezes.** Those nodes had probably seen a gap while the keys were stocked, and [wait such a gap out](71-busy-is-not-sick.md) for minutes. That is the price of few needless elections.
- **The election and its first entry, about 22 ms:** five one-way steps and three syncs, at about 3 ms each on nodes that are so busy.
- **The backlog, 20 to 40 ms.** All that fell due in the outage reaches the new leaders at once, and their turns take 10 to 20 ms.
- A new leader confirms reads only once its first entry has committed. It could do both at once, and save reads a round. That was only argued: it would count a majority by members that it has yet to apply, which needs a proof.

## Tests that changed

| Test | Change |
|---|---|
| TestNoOrderOfEventsGivesAWrongAnswer, TestBurstsGetNoWrongAnswer, TestImpatientBurstsGetNoWrongAnswer, TestWritesThatEndWhileBlockedGetNoWrongAnswer | Their model failed any `FAILFAST` attempt beside one that had taken effect, or might. It now allows one case: the other was fenced to the term just before, and took effect in it. One that may yet take effect still fails them, and their checks of the answers are the same. |
| Every story of the simulator that sets a censor | Its text is the same. While the censor is set, campaigns have a pre-vote, as they had. |
