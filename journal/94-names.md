# Names and addresses

## The problem

At d6876b1 every dial resolved its name anew, and nothing recorded why a dial had failed. Runs on real processes, with a name server on loopback, showed:

| Situation | d6876b1 | Now |
|---|---|---|
| DNS is down, and a node restarts | not back after 45 s; `status` called four healthy nodes down | ready in 79 ms; `status` is true at every node |
| DNS is slow | `status` said 1 of 5 nodes up; a restart took 14 s | ready in 78 ms, with answers that take 4 s |
| One node is dead | 862 queries a second, with three search domains | at most one look-up a second for each name at each node |
| `--join` is one name with a record for each node | the emptied node of the first record asked only itself | it joins |
| One forwarded port | `get`, `set` and `backup` failed; `set` blamed the majority | they work, and so do `restore`, the Go client and the proxy |

The new figures are single runs of `e2e/names_linux_test.go`, with three nodes. The old ones are of five.

## The design

**A name's last good answer is used at once, however old.** Using it starts a look-up in the background, unless one is under way or ended within a second.
A peer says who it is in the handshake, and a client names its cluster, so a stale address costs time only. That is why `names.json` needs no checksum, and why a damaged one is only logged.

A record keeps its name (`name@ip:port`), so that TLS checks the name. A record counts as working only after the handshake, so a frozen or wrong server at the first is passed over.

| Option | Why not (argued, not measured) |
|---|---|
| Honour TTLs | Go's resolver does not give them, and an expired answer is still the best one while DNS is down. |
| A rest that grows while a peer is dead | A node that was long dead is the one most likely to return at another address. |
| A cache in memory only | The restart is the case that failed. |
| Addresses in the cluster's map | Each node may resolve a name differently, and the map cannot change while the placement group is down. |
| One resolver for a whole client process | A new `Client` could be led to the cluster that a name has left. |

**Silence at a kept address proves nothing while the name does not resolve,** since the node may have moved. So `status` says "may be up", and a loss is neither advised nor accepted, as for a name with no answer at all.

**One forwarded port.** If the topology came from an address that no node advertises, the client tries a few advertised ones, first that of the node which has just answered.
If none answers, it opens each node's connection to the given address. Any node serves any key, and no outcome rests on which node gave it, so `settle` does not know.
`backup` and `restore` need particular nodes, so the given node passes their pieces on. A piece became 128 KiB smaller, to fit a call between peers.

## What it costs

- Behind a port whose advertised addresses are silent, each command-line call waits 300 ms, and a backup 1.5 s more.
- A node that has never had an answer, or has lost `names.json`, still needs DNS. Its log and `status` say so.
- `ErrTimeout` may be wrapped, so `==` no longer finds it.

## Tests that changed

| Test | Change | Where its scenario lives on |
|---|---|---|
| `TestNoLossIsAdvisedOrAcceptedWhileNamesDoNotResolve` | Its restarted node now rejoins, so the test deletes `names.json` first. Every check is kept. | The same test. `TestSilenceAtAKeptAddressIsNoReasonForALoss` makes the same checks with the file. |
| `TestClientThroughARoughProxy` | `errors.Is` in place of `==` for `ErrTimeout` | The same test |
| `TestABackupFollowsAGroupThatHasMoved`, and the other users of its helper `take` | The mock cluster passes a request on, as a node now does. | The same tests |
