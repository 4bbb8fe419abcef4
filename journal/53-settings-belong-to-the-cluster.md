# 53. Settings belong to the cluster

## The problem

Every leader moved its group's ID floor by its own `--retention`, and the floor never falls. A review restarted one node of five with
`--retention 1s`. Leaders were balanced onto it, and a fifth of the groups forgot their outcomes, with nothing in any log.
`TestOneNodesRetentionFlagForgetsNothing` repeats this on three nodes. Before the change, two groups of six answered `EXPIRED` for an ID ten seconds old.

## Which flags must agree

| Flag of `serve` | If one node differs | Now |
|---|---|---|
| `--retention` | Its groups forget outcomes early. | The cluster's |
| `--election-timeout` | Shorter: it says `unknown` when it is not cut off. Longer: it answers late. | The cluster's |
| `--grace` | Shorter: a cold start goes ahead without a replica that it should wait for. | The cluster's |
| `--replace-after` | What happens to a dead node depends on who leads the placement group. | The cluster's |
| `--memory-limit` | Its groups answer `OOM` sooner. That is true, visible and the same on every replica, and machines do differ. | The node's. Under 1 MiB is refused: `8` was taken as 8 bytes. |
| names, addresses, zone, TLS, users, logs | They describe the node, and change no answer. | The node's |

The four settings are in the cluster map, which every node keeps on its disk. So they hold while the placement group is down.

## Retention is in each group's state

A map can be old: its node was down, cut off, or started from an old disk. That node can still win an election.

| Option | Why not |
|---|---|
| Each leader stamps the floor by its map | One entry from a leader with an old map forgets outcomes for good. |
| The command waits for every node | One dead node blocks it, and an old disk still defeats it. |
| A leader asks the placement group first | Data would stop with the placement group. |
| **The group's state holds the period and its version** | Chosen. |

A leader whose map has a later version than the state adds the period to an entry, in 16 bytes. Every replica computes the floor from its
state when it applies an entry, so what the leader believes does not matter, even before it has applied its own log. Nobody has to retry
a change: any leader with the new map completes it. The command waits until a replica of each group has applied it.

The version is that of the map that first had the value, because map versions keep rising through a recovery. A restore clears the
period in each group, since the new cluster counts from 1.

## A shorter period takes effect after ten seconds

A node refuses a `FAILFAST` write as `not-applied` without asking anyone, if there is no leader or it is overloaded. It may do so only for an ID
above the floor. A node that has missed a shorter period would get that wrong.

| Option | Why not |
|---|---|
| Always assume the shortest period, 1 s | A retry that is older than that would get no quick refusal in any election. |
| An ID keeps the period under which it was made | Going back from a mistaken `8760h` would take a year. |
| **A shorter period takes effect ten seconds of group time after its entry** | Chosen. |

A state at time t then proves a bound on the floor until t + 10 s, whatever entries follow (`kv.FloorBound`). Replicas pass it on in their status.
When a node's bound has run out it assumes 1 s: new IDs are still refused at once, and older ones wait for a leader. The ten seconds were
not measured. They are far longer than an election at the usual timeouts, and short enough for an operator to wait for.

**What I missed at first.** Any replica could answer for a closed term, by its own floor. A leader that was paused while the period fell
woke up and said `not-applied` of an ID below the floor (`TestADeposedLeaderDoesNotAnswerByItsOldFloor`). Such a question now goes through a
round of confirmation, like a read, if the replica's bound does not cover the ID.

## The other three follow the map

No answer's truth depends on the election timeout, so nodes take a new one whenever the map reaches them. The command hands it to all that answer. A node
that was away runs by its old values until its first exchange with a peer, which it begins as it starts. For `grace` this leaves a window: a node that missed a longer value,
and whose exchanges of maps all fail while its Raft messages pass, waits only the old time. That was argued, and not tested.

## Retention must outlast an election

A review set a retention of 1 s and an election timeout of 3 s, and froze a leader. The writes that waited for the election all expired, and a plain one
was told `UNKNOWN` by a node that was not cut off. So `init`, `restore` and `config set` refuse a retention of under three election timeouts.
That excludes only the settings under which an ordinary election does this. A longer outage could still outlast a short period, until [P3](bugs/P3-writes-expired-in-an-outage.md).

## An election timeout that the links cannot meet

A review set `election-timeout 20ms` on three nodes with a round trip of 40 ms. The command succeeded. A leader abdicates if no majority answers within
one timeout, so none stayed in office, and writes got no answer. The setting could not be changed back, because that needs the placement group's leader,
and a restart ignored the flag (`TestAnElectionTimeoutThatIsTooShortCanBeTakenBack`). While the timeout was a flag, a restart had undone such a mistake.

**`config set` now refuses a shorter timeout that is under four round trips** of any link within a group. A first vote gets half a timeout, for one round trip and
two writes to disk; four leaves half of that time for the disks. This was argued, and a test replaces a leader at the limit. The manual still advises ten.
A longer timeout is never refused, since it can only help.

| Which round trip | Why not |
|---|---|
| The mean that `health` keeps | Load raises it, so a busy cluster would refuse a good value. |
| The least of the last few seconds | It hides a link that has just become slow, as the one in the review's test had. |
| **The least that is timed while the command runs** | Chosen. |

Each node reports its latest ping of each neighbour, and how many it has timed. The command asks all nodes until every link has had one new ping that is quick enough,
or for three seconds. An idle link is pinged once a second. A link that times no ping is not judged, or one dead node would block the change.

**No check is enough**, because links can slow down later, and a founding has measured nothing. So there is a way back that needs no quorum.

| Option | Why not |
|---|---|
| Let `--election-timeout` lengthen the cluster's | Founders keep that flag, so they would ignore every later, shorter value. |
| Lengthen the timeout by itself when round trips grow | The promises are in election timeouts, and would stretch without anyone having chosen that. |
| A command that each node obeys until it restarts | It saves the restart, but of a cluster that serves nothing, and is state that no file shows. |
| **A flag of its own, `--min-election-timeout`** | Chosen. It cannot shorten the timeout, so it cannot make a node say `unknown` early. |

Clients are still told the cluster's value, and the flag is not checked against `retention`. Both end with the `config set` that follows.

## Older folders

An older map has no settings. The controller asks the running nodes for their flags, and stores the longest of each, since a longer value keeps what
a shorter one promised. Until then nodes use their own timeouts, and the longest retention allowed, so that nothing is forgotten by one node's flag.
Refusing to start until the flags agree would have turned an upgrade into an outage. Old entries are replayed by the floor in their stamps, and snapshots of
format 1 load with no period.

## What was measured

One run of each, on five nodes of one machine with eight groups:

- A folder and a backup written by the previous version were opened by this one. An ID 15 minutes old, under `--retention 1h`, got its first answer again from both.
- Under `bench` at 30,000 operations a second, the election timeout went from 300 ms to 5 s, 200 ms, 1 min, 100 ms, 2 s and 200 ms. There was no election, and no `unknown`,
  `not-applied` or wrong answer. An idle group may well hold an election when the timeout falls far; that was not tried.
- In the same run `config set retention` took 74 ms for a longer period, and 10.1 s for a shorter one.

Six guards were removed in turn: the floor from the state, the version's order, the bound's end, the delay, the period in snapshots, and the confirmation.
Each removal failed a test in the simulator's `retention_test.go`.
