# A lost placement group: name the dead, salvage, and found a successor

## The problem

Two findings at d6876b1, both on real processes.

**A seat was sold twice with no partition and no dead node.** DNS was down, and one node of five restarted. `status` there called four healthy nodes down, and offered `recover --accept-data-loss`.
That was accepted. `SET seat bob NX` won a seat that ann had won, and once DNS was back all five nodes said bob. No log line mentioned a look-up: a survey kept only whether a node had answered.

**A repair in place had nothing to order it.** With three or five nodes the placement group is lost together with the data, so this is the common case.
Claims, spares and `--abandon` stood in for consensus. 56 of the journal's bug files mention them or the verb, and M101, S141 and S143 stayed open.

## One guard

`placement.CheckLoss` stands before both lossy steps. The operator names the nodes that are gone. It refuses unless those are exactly the silent nodes, none of them is heard by anyone or says that it is starting,
every name resolves, and `recover --yes` has nothing left to do.

| Option | Result |
|---|---|
| Only the names | Not enough. An operator copies them from a `status` that says `DOWN`. |
| Refuse on a failed or silent name server, but take "no such host" for a dead machine | Rejected. Kubernetes gives that answer for a pod that runs and is not ready, and a group without a leader makes its nodes unready. |
| **Refuse on any failed look-up** | Chosen. If a name was deleted with its machine, the operator must make it resolve again. The message says how. |

A first guess was that `errors.As` would find the `*net.DNSError` by itself. It does not when the name server is silent: the call's timer cancels the dial, and `callPeer` replaced every cancelled call's error by "no answer from" the peer.
A look-up that only just succeeds also left the peer no time, so the timer now starts again after it. That last case has no test.
The test has a name server of its own, which fails, denies the name, or stays silent.

## Salvage

A prototype of 43 lines copied each lost group from its best survivor, with no guard. Two survivors of five gave 64 groups (50 MiB) in 1.3 s, and the restore took 7.6 s; all 200,001 keys were there.
It left three ways to a wrong answer. A group that still served took writes after its copy. A survivor could help returning nodes to commit. And the file claimed every acknowledged write.

Now every survivor first *freezes* the lost groups, and then each other group is *sealed* by an entry in its log. Both steps only forbid, and either may be repeated.
So there is no plan to store and no coordinator to replace: a second run surveys afresh. A second file is only another copy.

| Question | Options | Choice |
|---|---|---|
| What stops a group that serves? | Stop or freeze all its replicas: but the commit index is not durable, so after a restart no survivor may know its last writes to be committed. Or an entry. | The entry. Any copy that has it has every write, whichever nodes run. |
| What does a later write get? | `committed` with an error, like `OOM`. An unrecorded refusal, which needs a rule of its own in `FATE`. Or `not-applied` (`sealed`), recorded like a cancellation. | The last: no new rule for IDs. The successor has the record, or its fence covers the ID. |
| What does a later read get? | The sealed value: true until the successor's first write, which the old group cannot see. Or a refusal. | `REFUSED`. The replica drops the batch, so the refusal takes 1.75 election timeouts, and no message changes. |
| What stops a lost group? | A new generation needs the placement log. A tombstone deletes data. A mark in each replica's log misses a node that has no replica yet. Or one small file on every survivor. | The file. If it is damaged, all groups count as frozen. |
| Which comes first? | The plan had the seal first. | The freeze. Then every survivor knows of the salvage before any group is sealed, so `status` and `recover --yes` can allow for seals that a restart has not yet applied. |
| Does a freeze spread to nodes that return? | It would narrow L3. But after a run that failed, a returning majority with every write would be frozen by a step that nobody repeated. | No. If a majority returns it is sealed at the next run, and nothing is lost. |
| Is a survivor's unapplied tail copied? | It may hold acknowledged writes, and also writes that were told `not-applied`. | No. It stays on the survivor's disk. |
| A group with no survivor? | Refuse, and so lose all other groups' writes since the last backup. Or copy it empty. | Empty, and every command that handles the file says so. |

Two wrong guesses. `recover --yes` waits for a read, so it would never have seen a sealed group serve again after a restart; it now also accepts a refused write.
And freezing was thought to be enough against a recovery in place. TestASecondSalvageTakesWhatReturningNodesHave showed one that started from a node which had come back later. The guard now refuses that.

## The successor

The new map names the old cluster, and those that it succeeded. Only a salvaged file does that, so a copy for staging stops nothing.
A refusal on the peer port comes before TLS, and anyone could send one. So a successor finishes the handshake, checks that the caller's cluster name was not altered, and says it again inside.
The old node records that, exits with 5, and never starts again. Its data is untouched.

Only the old node's dial does this. The successor could call the old addresses, but it would have to do so for ever, at addresses that are no longer ours. So the runbook puts new nodes at the survivors' addresses.

## What was checked

`proof/salvage` has one group of five, and five rules, each with a run that fails without it. A sealed copy has every write, and the group is not read after it, even if the operator's word is false.
An entry that is proposed after a lost group's copy commits only if a majority of its voters were named as gone. The simulator has two stories and three planted bugs.
On real processes, the command, the node asked, the other survivors and all of them are each killed at five steps of a salvage, and the command with the new node at two of a restore. All of it is model-checked.

## The limits, checked again

**L3.** Let a majority be silent during a lossy step, and later run while every node that knows of it is silent. Its disks and messages are those of a run in which a minority failed, where it must serve. So it serves.
**M80.** Let no message pass between the survivors and the rest. The survivors see what they see when the rest are dead, where the step must be allowed. So it is allowed.
Both arguments hold. Naming the nodes does not escape the second: in one story every node that the survivor knows really is gone, and the groups serve on nodes that it never heard of.
The DNS case was not of this kind, since the survivor had evidence and dropped it.

| Test | Now |
|---|---|
| TestNoLossIsAcceptedAtANodeThatIsCutOffWithAnOldMap (expected to fail) | TestANodeThatIsCutOffWithAnOldMapCostsTheOthersNoWrite. The same story. Nothing is recovered in place, and after a salvage there the groups that serve keep their writes. |
| TestNoLossIsAcceptedIfAllNodesHaveMovedAndJoinIsOld (expected to fail) | The same name and story, and it passes. Both lossy steps are refused, and the write is there once the nodes meet. |
| Every other test that accepts a loss | Its request also names the silent nodes. Those that forbid advice to accept loss now forbid advice to salvage too. |

## The independent check

By a model that did not write the design, on real processes. No write was lost, and no answer was wrong.

| Tried | Result |
|---|---|
| Each of four parties killed at five steps, and each file restored through two kills | Held, also with backups passed on by the node that is asked. |
| A true power cut of the survivors after a salvage, which drops unsynced writes; then one of the two missing nodes returns | Held. The lost groups elect nobody, and the sealed ones take no write and no read. |
| A node whose kept addresses are out of date both ways, so that it hears nobody and every dial is refused. The name server is silent, or has no address | Held. This is the case that keeping a name's last answer opens: the error is a refused connection, not a failed look-up. `status` and the log advise no loss, and both lossy commands refuse. |
| The audit's plans `restore` and `empty-folders` | 61,000 calls, none wrong or late. |

**Found, and mended.**
- The log's advice rested on a group's members alone, since it asks no others. In a cluster with more nodes than replicas, it said that healthy nodes "count as down" if it heard them.
  If it did not, it advised a loss, though the group might have moved to a node whose name does not resolve. The commands would have refused. A survey that leaves out any node now advises no loss, and points to `status`.
- The last check of a salvage asked whether a gone node had come back, and took a failed look-up for a no. It now makes no file.

**A wrong guess.** The power cut's test first demanded `not-applied` of every write. In a lost group a node reaches no majority, and may say `unknown`.

| Test | Now |
|---|---|
| TestASalvageUnderLoadKeepsEveryWriteOfTheGroupsThatServe | It failed: through the proxy it demanded a node's `SEALED`, where the proxy says `NOTAPPLIED sealed`, as documented. It now demands that of the first write, and `NOTAPPLIED` of the second, which may run out of time behind a refused read. That proxy's `--timeout` is 5 s, not a minute. The checks at a node are unchanged. |
