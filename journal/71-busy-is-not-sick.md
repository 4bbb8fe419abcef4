# 71. Busy is not sick

It replaces the measures of [61](61-one-view-of-health.md), and keeps that design's shared opinions and its probation.

## The problem

A node was slow if its mean round trip stood out, and silent if one ping was late. Load raises both. So on five machines the node that led the hottest
groups was deposed, its load made the next one lag, and all five were suspected within 5 s. Each fault also taught the detector to wait: by the fifth,
some timeouts were over 125 ms. On 320 nodes the pings alone, 2,000 a second at a leader, tripled the median write.

## What a queue does not change

A queue makes every reply late. It does not put a gap between replies, and it empties now and then. So those are the measures.

- **Silence is a gap.** Every frame carries a stamp and echoes the latest that came the other way. A node is silent when no *new* echo comes.
  Ordinary traffic is enough, so a busy link with a short round trip needs no pings on its control lane.
- **Slowness is the least round trip** of the last 75 to 150 ms. A node that keeps stalling, a stuck data lane and loss each still have a test of their own.

| Option for silence | Verdict |
|---|---|
| Any frame is a sign of life | Argued. It misses a leader that can send and cannot hear. |
| Such a leader accuses itself | Argued. When all links slow down at once, every node does. |
| **Echoes** | Built. They cost about ten bytes a frame. |

## Suspicion limits itself

- A gap that ended by itself is waited out next time, on every link, since load follows the leadership. Up to 40 ms of it is remembered for minutes, and the rest for seconds.
- One member of a group at a time is demoted for slowness.
- If it recovers within 2 s, its load was the cause. Slowness then deposes nobody for 8 s, and for twice as long the next time. A link that is 60 ms worse than the rest is exempt, and so is a lane that carries nothing ([N12](bugs/N12-a-stuck-leader-kept-its-office.md)).

## What we got wrong

1. **A suspicion could end in the middle of an election.** At the start of an 80 ms delay, the first late echo ended the silence. Followers went back to their leader and ignored the candidate,
   and four groups kept their slow leader for 2 s. Silence now ends only with an echo that is on time, and a follower keeps to its decision for a quarter of a timeout.
2. **Two slow nodes excused each other**, because each was held against the worst of the rest. A link that used to be quick is now held against their median.
3. **Pings fed on themselves.** On a machine with 320 nodes, late echoes caused pings, which made echoes later. The interval now grows with the gaps. The median write went from 26–32 ms to 18–22, against 10–13 at 218c404.

## What is left

Machines that pause for 40 ms get a timeout of about 65 ms, and a freeze costs that much more. The first burst after a long calm can still depose a leader, as the timeout is then 20 ms.
