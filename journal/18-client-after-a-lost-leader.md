# What the client does when its leader goes

## The problem

Most writes go straight to a leader, so when it dies no surviving node holds them: only the client
can find out what happened. A paused leader does not even close its sockets. And with 320 nodes, a
client cannot stay connected to everyone just in case.

## Ask first, or send again

A write that is to be settled anyway can be sent again at once without `FAILFAST`; the outcome table
makes that safe. Asking `FATE` first costs a round trip more, so we expected resending to win, and
built both (the other is three lines in `Group.dispatch`).

Five nodes, one group, 40,000 writes a second of 400 bytes, E = 200 ms, eight faults a cell in two
alternating runs. Each figure is the range, over those faults, of the slowest write. A pause holds back
about 9,700 writes. The machine was very busy (load 44 to 53 on 32 cores), and the kills show
mostly that.

| | killed: settled | paused: first verdict | paused: settled |
|---|---|---|---|
| `FATE`, then a fenced retry | 17–122 ms | 215–245 ms | 235–278 ms |
| resend without `FAILFAST` | 15–98 ms | 241–479 ms | 241–479 ms |

Resending was not measurably faster. We kept `FATE` first, because it is the same path that single
attempts need, its verdict comes sooner, and every retry stays fenced: the new leader may shed it,
and a caller whose time runs out between attempts gets `not-applied` instead of `unknown`. The client
resends without `FAILFAST` only after `open`, where nothing else would do.

## Hearing of the new leader (argued, not measured)

The waits below have since been [replaced](66-going-round-a-bad-node.md).

A standing connection to a second replica of every group would double a gateway's connections to
guard against something rare. Instead the client connects on suspicion. When a request has waited E/4,
it sends `LOCATE` to the silent node and to the other replicas in turn; each then pushes its leader
changes, well before an election can end. A node that ignores its probe for another E/2 is passed over,
through a follower. A node that is only slow answers something, so overload starts no wave of questions.
A broken connection skips the waiting.

With 64 groups and 100,000 operations a second, the slowest write took 14–37 ms over four kills, and
218–297 ms over four pauses.

Word of a term without a leader is ignored. Holding writes back on it would let one cut-off follower
stall a client whose leader is fine.

## What we got wrong

The retry budget (1,000 retries a group, then one for ten commits) charged for every `overloaded`. At
120,000 writes a second to one group, a pause holds back 30,000, which then fill the new leader's queue for a
moment; in one pause of four, 6,612 writes were given up. A new leader now excuses one retry for each
request pending. Four more pauses gave up none, which is thin evidence, so
`TestBacklogMayOverflowTheNewLeader` holds the rule. Writes were still given up where the starved
machine could not keep up (898 in one kill at that rate; up to 26,000 in pauses at 160,000 a second).
