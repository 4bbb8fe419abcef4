# 57. What an operator sees and does after a power cut

[Entry 56](56-vouching-incarnations-and-tombstones.md) has the replicas' rules for vouching and for incarnations. This one has the server's part.

**Problem.** A review killed every node under load and brought back a bare majority, with intact disks. The cluster stayed
down and did not say why, and the manual led to a `recover` that lost writes. Measured again with `e2e/power_cut_test.go`, once each,
before any change:

| Case | Before | Now |
|---|---|---|
| Power cut, 3 of 5 return, `recover --yes` | 17 committed writes lost, of 5,279 answered; new IDs `EXPIRED` | none lost; every ID keeps its answer |
| The same with 2 of 3 | 39 of 5,024 | the same |
| A minority dies, one more node restarts, `recover --yes` | no commit lost in these runs, but IDs told `not-applied` lost that answer, and new ones got `EXPIRED` | the same |
| An empty node at a new address | still unlisted after 30 s | serves after the grace period |
| An empty node at the old address | worked | works |

## One diagnosis

`placement.Outages` is a pure function of the nodes' reports. It sorts each voter into down, empty, stale, failing, restarted or
trusted, and asks `rejoin.Count`, the replicas' own rule, whether they are enough. `recover`, `status`, the logs and the page all use it,
so their advice cannot disagree with what `recover` does. `can-stop` sorts voters in the same way.

- **A stale disk is stale in every group**, since disks are copied whole. A blank replica condemns only itself: one damaged snapshot
  should not cost the other 63 groups their lossless recovery.
- **A voter on a failed disk** cannot vote, but its log exists. Such a group is told to repair, and is never recovered with loss.
- **A survey is not of one instant**, so an election can look like a lost majority, or a rejoining replica like a stale one. `recover` acts
  only where two surveys agree on the remedy.
- **The logs ask only a group's members.** A survey by each of 320 nodes would be 100,000 calls, just after a power cut.

**Guessed wrong.** I took `status` to be right once a group serves. Two of the first four runs of the power cut tests failed, because `status` exited with 1 just after
`recover` had confirmed a read: a leader learns that a follower has rejoined one heartbeat later. `status` now looks a second time if enough voters are up.

**What it cannot find.** The proof that a disk is stale is that one of its logs is shorter than another replica remembers. That proof is
gone once the replica has caught up. Since [entry 58](58-four-ways-the-manual-lost-a-write.md) the node marks all its replicas when one is found out without a leader. A replica that a leader mends at once
still says nothing about the groups that wait, and those rest on their own records and the operator's word.

## Where a replacement is

The map says where nodes are, the placement group keeps the map, and that group may be waiting for the very node that has moved. Options, argued and not measured:

- *Answer on the connection that the newcomer opened.* Lanes go one way, and clients would still be sent to the old address.
- *Write the new address into each node's copy of the map.* Two maps of one version would then differ, and nobody could tell whether the placement group has it yet.
- *Keep replacements beside the map, and lay them over it.* Chosen. Nodes pass on only the published map, and route by the combined one. A higher incarnation
  always wins, so the order of news does not matter, and a map that lacks a replacement does not undo it.

The replacement tells every node, about once a second, until the published map lists it. It makes that edit itself.

The node that admits it chooses its incarnation, and reserves that on the others first. It used to come from the new machine's clock, and this entry said that a slow clock
was safe, because the newcomer would be the one to stop. That was wrong: it may stop long after it has rejoined, which is a lost disk that nobody announced. See [entry 58](58-four-ways-the-manual-lost-a-write.md).

A node has one connection for each lane from each peer, and a new one displaces the old. A replaced process that wakes would take lanes from its replacement, and both would
lose frames until it stopped. So the preamble carries the incarnation, and a lane from a lower one is refused. Calls are still answered, and that is how it [learns to stop](74-a-replaced-process-that-wakes.md).

**The price.** A folder from before a wipe used to be one more old disk, which the node mended. Now its node exits with status 5, even if the replacement is dead.
`verdict chaos` used to start nodes from such copies and expect them to rejoin. It now requires that exit, and then goes on with a copy of the present folder. One run of four minutes
(seed 57: 1.27 million operations, 94 disk faults and pauses, 13 starts from a replaced folder) broke no promise that it checked.

`/readyz` now waits for every group, so a node that starts while the placement group is down serves, but is not ready.

**Left as it was.** A node that keeps its folder and changes its address still needs the placement group to be up.
