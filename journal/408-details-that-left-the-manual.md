# 408. Details that left the manual

[Entry 407](407-a-shorter-manual.md) shortened the manual. These are the fine points that it removed and that still held then, under the page that had them.
They were taken from the manual, and were not measured again. `git show f7a66b02:docs/PAGE.md` has each in its context.

## [protocol.md](../docs/protocol.md)

- A Unix time is converted by the clocks of most of the group's voters. Floats other than scores are decimal. There is no `IFDEQ` or `IFDNE`.
- If a node has to fetch a large reply from another node, its later reads of that group wait for it.
- The negative version of an absent key is no fencing token.
- While a pool is above a lowered limit, a `RESERVE` loses, unless it shrinks its own hold enough to bring the pool within the limit.
- Deleting a pool frees its holds in the background. If the pool expires instead, each hold is freed at its own expiry time.
- `SET` replaces a collection, and the memory of one that is gone is freed in the background. Any change to it makes a watch fail.
- `LTRIM` has always won. `BITFIELD` has lost if each of its writes failed by `OVERFLOW FAIL`.
- A list's element takes 16 bytes more than another member. `LTRIM` counts the elements that it removes, or those that it keeps if [it makes the list anew](360-lists.md). At the memory limit it counts all that it removes.
- `XGROUP` and `XINFO` have no `HELP`. An exact trim counts what it removes, or what it keeps if that is less than half as much.
- `$` is fixed when a blocking command begins. A waiting command logs nothing, so the consumer's `idle` in `XINFO` goes on rising.
- Those who wait at one server are served in turn, but a new command may pass them. A key that gets another type ends the wait with `WRONGTYPE`.
- A server that is short of memory closes the subscriber that is furthest behind, or holds most.
- A node cancels its writes once the link to the leader has carried only small messages for 16 election timeouts, and at least 3 s.
- If the refusals for `no-room` fill their own room too, other unused IDs that are dated in the same second can get that answer. If that concerns hundreds of seconds, so can any that are over five minutes old.
- A node forwards its backlog in order for at least three quarters of an election timeout, and at least 150 ms. It then cancels the rest, which is quicker. If the leader has a queue after one and a quarter timeouts, the backlog goes to its front: small writes then commit, and what might be much work is cancelled.
- Unread scripts and writes with `REQ` join the backlog up to about 37,000 holds or 32 MiB at a node. It cannot tell when they were sent, so it counts all until it has caught up with that connection, for at most two timeouts, or ten for scripts. On a tagged connection they pass the commands for other groups. Other writes that it reads after the election do not join it, nor do writes that are pipelined between reads of their slot.
- The cancelling without an election begins once a waiting ID is three quarters of the retention period old.
- A client that closes its sending half counts as gone at once if that comes right behind its first writes, and otherwise once it gets no reply for 400 ms. After a client has looked cut off, its next writes are late too.
- A transaction also changes nothing if one of its scripts fails after a call to a command, option or slot that it cannot have. It gets `OOM` if any of its commands would grow a full group.
- Creating an absent key and deleting it again makes a watch fail. A `WATCH` with an error aborts nothing if all its keys were already watched. A library may return a connection with a failed `WATCH` to its pool, so a later transaction can be the one that is aborted.
- While the outcomes of plain writes fill their share of a node's memory, only a group's latest hundred or so watches of absent keys last longer than a second. Once plain writes are refused for that, none does.
- A write may do 1 GiB of work. Any change to a key, even to its time to live, counts as the size of its value. Storing, copying or fetching a value counts 32 times its size, and the first `APPEND` or `SETRANGE` of each key copies it. Naming a key and changing one count 1 KiB each. A digit that `INCRBYFLOAT` or `INCREX` reads or writes counts 256 bytes, rising to 1.5 KiB in a number of 5,000 digits.
- The 4 MiB of a transaction include its watched keys. The limit on its reply counts up to 11 more bytes for each element. The group keeps each reply for as long as its outcome, in the memory for outcomes.
- That prefix is also added inside an array. `NOSCRIPT` and `-READONLY` anywhere in a script's error are put in lower case too.
- In a script, an operator takes 1 or 2 steps, a command 70 to 200, and a byte of source 8. Work on long strings counts by their length.
- Each `SCAN` looks at one group and at most about 1,000 keys. `DBSIZE` counts different groups at different instants.
- `redis-cli --cluster` is known by sending only `CLUSTER NODES` first. Its `DBSIZE` counts the slots that this reply gave to the node, and is an error if those have changed, or a group has no leader. `READONLY` and `READWRITE` matter only for this.
- `CHANGES {gig}` covers the key `gig` too, which no listing of that tag has. A pool's value is null there, and the expiry of one of its holds is not reported. A cursor is valid for its group, across elections and moves, and gets `TRIMMED` in another cluster.
- A page may end early. `BLOCK` checks every 20 ms, and ends early if over 32 KiB of input wait behind it.
- If readers want more than their share of the processors, those that ask for the most wait, and may fall behind. A quarter of a core serves about 300 readers of one busy section.
- Each group is sure of an equal share of `--feed-size`, and may use what the others leave free. Replicas that restart get the changes from those that have not.
- A node puts up to about a thousand alternating reads and writes of one slot into the log together. It cannot do so with `FAILFAST` writes, `FATE`, `WATCH`, an `EXEC` that writes, or reads of values that are over 64 KiB or larger than the connection's recent ones. Nor does it once a group has given 16 MiB of such answers within five election timeouts. Each switch between reading and writing then costs a round trip within the group.
- In `CLUSTER SLOTS` and its like, the node that is asked lists itself as the owner during an election. If it hears no leader at all, it lists a silent voter for each group whose majority it cannot reach. A node shows as `fail` if it shares a group with the one asked, and is silent. `cluster_slots_fail` counts the slots whose groups have no leader, and `cluster_state` is `fail` if that is most of them.
- In `INFO`, `used_memory` is what all of a node's replicas and connections hold, and `maxmemory` is its limit. A proxy has no `Keyspace`. `CONFIG GET` also has `databases`, `maxmemory` and `maxmemory-policy`.
- A `HELLO` that fails changes nothing. `COMMAND GETKEYS` knows `REQ`, `ONCE`, `TXN`, `MSETEX` and `EVAL`. `TIME` is the clock of the server that is asked.
- A collection is small up to 128 members and 2 KiB. A stream's entry also takes about 10 bytes of its own.

## [connections.md](../docs/connections.md)

- A new leader tells its tagged connections of itself at once, and other nodes do within 25 ms. One node's `avoid` of another is not enough, because the fault may be in its own link.
- The span is longer if disks and links are slow. In an overload the node shortens it, down to 35 ms, so that requests queue for only 50 to 75 ms. The allowances of all connections add up to 4,096 at the default election timeout, or less on a very slow node.
- Once a connection has sent a confirm or its like, up to 16 MiB of its commands are read ahead to find more. Resends are refused once their connection's input has waited for 200 ms. A group counts as not answering after an election timeout.
- A connection's memory counts each unanswered command at its size plus 512 bytes, the room reserved for its reply, and the replies that are not yet sent. Commands that wait for earlier ones on their slot may take 4 MiB, but only 64 of them may be `FAILFAST`, `FATE`, `WATCH` or an `EXEC` that writes. To see whether a client with plain writes has hung up, a node may read 32 MiB further ahead, while memory is plentiful.
- The last 64 MiB below the hard limit are reserved for clients that keep their own credit. Small commands continue 16 KiB at a time, and may have 100 words. A `FATE` for over 25 IDs, a `SCAN` with a `COUNT` over 10, `DBSIZE` and `VERDICT` count as large. Stalled connections are closed only if they use more than their share, the largest first.
- After plain writes, a client that has sent `QUIT` counts as connected until it closes. The end of the input also ends a `CHANGES … BLOCK`, with an empty page, and plain writes that waited behind it are refused.
- In a stop, commands that still wait for their turn get `NOTREADY` after half of the five seconds. A library resends its whole pipeline if the connection ends too early. So a node or proxy reads on from a connection that has sent plain writes, and answers `NOTREADY`, until the client closes, five seconds have passed since it was last served, or the stop's time is over. A connection whose secret is revoked ends in the same way.

## [proxy.md](../docs/proxy.md)

- The proxy dates its IDs by each group's own time, and reads that time again after `id-ahead`. Without `FAILFAST`, it says `not-applied` for a client's ID only if a node has said so.
- With `FAILFAST TERM t`, if the attempt is lost and term `t` has not ended, the proxy cancels the ID. A `FAILFAST` write that has waited behind others of its connection for one and a quarter election timeouts is `not-applied`.
- A connection that sends faster than the proxy serves it is read more slowly, and is not refused. Time that it loses to an outage counts for all the commands that waited meanwhile, so their timeouts do not add up.
- A read of several slots waits for the connection's earlier commands, and later ones wait for it. The proxy sends a connection's commands for a slot one batch at a time, and keeps up to two copies of those in flight.
- With `--tag`, scripts need level 11, and the text of a `NOGROUP` error shows the tag. A flush takes no ID, and ends when its client leaves.
- The proxy listens at once, and waits for the cluster. Its metrics begin with `verdict_proxy_`: `writes_total{outcome}`, `reads_total` and `refused_reads_total` (for each slot or group), `resendable_writes_total` (writes without an ID from libraries that resend), `retries_total`, `groups_down`, `connections`, `held_bytes` and `ready`.

## [gateways.md](../docs/gateways.md)

- A cart takes two writes for each tag, and two more.
- An outbox also keeps its newest 1,000 entries, of about 50 bytes each. It refuses entry IDs from 2^63 on.
- `verdict changes` syncs its file before the cursor moves, and the next run cuts off an unfinished line. 1,000 changes a second, of 100 bytes each, take 60 MB of `--feed-size` in ten minutes.
- Python's threads make about 3,000 holds a second in all.
- Blocking calls of the Go client from thousands of goroutines are fine. If a few goroutines make all calls, it is cheaper to give each its own client, call `Poll` at least every millisecond, and `Start` the requests inside it.
- Reads go to a group's leader, and partly to its followers while the leader is busy; `SpreadReads` spreads them always. Among 64 gateways or more, a client with few calls in flight sends them to its home, unless `Routing` turns that off.
- `ErrOverloaded` comes once the backlog of a node's clients has grown to over 500 ms of work, whatever the `Timeout`. A cart's call may say `pending` while reads are refused. At `MaxPending`, `Cancel`, `Fate` and writes `WithID` go first, and wait for room; `go doc client.Options` says what that means for callbacks.
- Even with `Once`, the client waits if the write may have reached the old leader, or if the node has heard no leader since it started. It asks another node after `suspect-after`, or later if the link's delay varies.

## [guarantees.md](../docs/guarantees.md)

- Verdicts wait for the grace period after such restarts because the failed node may be the only one that has a committed write. A link usually has up to 512 KiB of writes on it. [Entry 208](208-a-deadline-in-every-queue.md#a-backlog-of-100000-k34) explains the limit of 100,000.

## [fault-model.md](../docs/fault-model.md)

- On Linux, the time for which only the process is down still counts towards expiry, provided that the machine's boot ID and the process's time namespace stay the same.
- `verdict certs` dates each certificate from a day before its authority was made, and a node whose clock is earlier still takes that time. A node does not start if its own certificate has ended.
- If a majority that was named as gone has restarted, its nodes first ask up to 16 other nodes, and give those a second and two election timeouts to answer.
- Machines that are resumed from one snapshot also share a boot ID, so a node that moves between them may misjudge how long it was down.

## [known-issues.md](../docs/known-issues.md)

- Starved nodes replace a few leaders before they learn to wait. A real failure then takes up to an election timeout to notice. A script may hold a processor for 10 to 20 ms, so a node with a third of a core can lose its leaderships to scripts in many groups.
- A slow node keeps its leaderships for 5 s if it became slow within 6 s of another, and is not twice as slow. A hot group that no node can carry tries each of them every five minutes.
- A write near the limits on members, such as `SPOP` of 19,000, holds up its group for a tenth of a second or more ([entry 299](299-a-review-of-streams-sets-and-tags.md#left-open)).
- A failover's verdicts are also late on a full link to the clients, and now and then in a surge from hundreds of them ([entry 311](311-verdicts-in-a-surge.md)).

## [operations.md](../docs/operations.md)

- `init` also gives the cluster a random name, which `status` prints. `--cluster` accepts either name.
- Nodes lengthen `suspect-after` to suit the network's jitter. `retention` is at least one second and three election timeouts; a longer value applies at once, and a shorter one after ten seconds. A lower `id-lead` takes two minutes to apply fully, and not even a restore raises it.
- A dead node's replica is not replaced if that would make its group depend on one zone. A value of `replicas` that would give one zone half of a group needs `--crowd-zones`.
- The nodes' `serve` flags for a setting must agree. A restore takes no more `replicas` than it has nodes, and ignores a value below three if the old cluster had no more nodes than that. It keeps the zone of `verdict prefer`, if a node is in it.
- A change of settings waits up to 5 s for an election. Nodes that are down get it when they return.
- The earlier release can restore a backup from before `finalize`. `init` and `restore` give a cluster the newest level.
- Under load, groups that share a node move one after another. During a move, `status` may list both the old and the new replica as voters; together they count as one.
- A node that leads a very busy group hands its other leaderships to nodes that are not overloaded. A hot group leaves a leader that most of its clients can hardly reach, after about 5 s. A virtual machine whose host withholds much more time than the others' do leads less, or nothing. A slow node gets no leaderships until it has been healthy for ten times as long as it was slow.
- Nodes can join, and replicas can move, even when a limit has been reached.
- To fix a backup's instant, writes wait for about a round trip between nodes, and at most a quarter of an election timeout. If the nodes answer too slowly, each further attempt allows twice as long, up to four timeouts. It gives up after three tries of 5 s each.
- A backup also exits with 3 if, before a group's turn came, all of its replicas had restarted, had moved, or had given up the old state. A node does that once the old values of changed keys take an eighth of its memory.
- The import refuses a Redis that is set to evict if it has under 4 MiB free or has ever evicted, but must connect to learn that. It does not copy a stream's entry of over 2,000 fields.
- An imported stream keeps its groups, consumers and pending entries. An entry's idle time stands still during the copy, and a consumer's starts again. A collection is built under a name with `verdict-import:`, and gets its own once it is whole.
- In a restore, the nodes write nothing until each has all its groups.
- The last cut is about 1.2 s old [at 400,000 writes a second](341-the-archives-bars.md#figures).
- For each cut, writes wait for a round trip between nodes, and at most half an election timeout. The archiver looks for missing files at its start, and a hundred times in `--keep`, and copies the cluster again if its next cuts need one.
- A restore with `--groups` keeps no outcome because an outcome does not record its key. When groups are merged, a few keys in a billion get a higher version. Terms, indexes and versions start above those of every old group. The command says until when IDs are refused, and holds a few whole groups in memory.

## [lost-majority.md](../docs/lost-majority.md)

- A lossy recovery first records in the placement group that the old replicas must never serve again. Each survivor saves its replica as a `*.retired` file in `snapshots`, and the best copy goes to a full set of nodes. An `*.unapplied` file holds entries from a `log` volume that was not mounted at the time; no command applies it. If a missing node returns while the recovery is unfinished, the next run considers its copy too.
- A salvage *freezes* each group that has lost its majority, and copies it from the survivor that has the most. A sealed group answers new writes with `not-applied` (`sealed`) or `SEALED`.
- The repair refunds all of a cart if a part or its record says `refunded`, and releases its locks if its record says `void`. If a part or its record says `sold`, it sells the locks and closes or rewrites the record. It names that cart if a part is missing, and does not take the missing seats and units back. If a sold seat was since freed, it names the cart and leaves its locks. With only locks left, the cluster sells or voids the cart, unless its contents are lost too or some of its keys were deleted; then it is named.
- The repair needs the notes that a cart keeps for a week. Of a large cart that was sold at the memory limit, it needs the record or the first part. Without notes, a lost part cannot be told from a deleted one. The repair then notices a cart only if it is still open or locked, and one that an old gateway merely finished may be named for a deleted show.

## [monitoring.md](../docs/monitoring.md)

- While the status page is open, its node asks all others every one to three seconds. The totals, elections and moves come from those that answered, and go back to each one's last start. Its `not-applied` means that the ID is void for good; an ID that may be sent again shows as `open`.
- In `top`, a share of 10% means about 8.5% to 11.5%, and tags are cut at 128 bytes. A proxy's health checks show as a few reads of short numeric tags. `WORK` is the measure by which leaders and replicas are spread, and follows a change within about ten seconds.
- `SLOWLOG GET` and `LEN` need a reader, `RESET` an admin, and `CLIENT INFO` any user. A time of -1 turns the list off, and its length may be at most 1,024. At most 128 commands are added in a tenth of a second, and a batch of reads makes one entry. At a node, a proxy's commands appear as `ENCODED READ` or `REQ`, and a polled Go client's reads as `ENCODED VALUES`. Fields of `CLIENT LIST` with no meaning here, such as `fd`, are constant.
- A step of a move is one line, `membership change`, on the node that leads the placement group. A message that repeats very often is logged once a second, with `dropped`, but admin actions are logged however often they come.
- A name that the users file lacks is logged as `(unknown)`, since it may be a secret. For each user and host, the first refusal in a minute is logged, and then the 2nd, 4th, 8th and so on, so that one client's refusals do not hide another's.
- A node fetches three groups at a time.

## [troubleshooting.md](../docs/troubleshooting.md)

- If an address in `--join` now belongs to another cluster, a node only logs a warning. It stops only if every address there does, it has no TLS, and its own `--peer` has changed.
- A command skips an address that refuses the connection, or has an empty node. It skips one that does not answer only if the next node confirms that the address belongs to its cluster.
- They fall back after about 300 ms, and try the advertised addresses again every 2 s.

## [security.md](../docs/security.md)

- Before a login, the peer port allows 5 seconds and 512 connections, and HTTP one request and 256 connections. The input may have 24 KiB with the TLS handshake, and cause 16 errors. Each such connection counts 72 KiB, so a server with under about 12 GiB admits fewer.
- An inline command may not start with a control character, hold a zero byte, or end in `HTTP/1.1` or `HTTP/1.0`. Links to the HTTP port's pages are allowed. Without TLS, and by any address but loopback's usual ones, a page can hide which site it is, so a browser gets no profiles there.

## [acceptance.md](../docs/acceptance.md)

- Without every generator's history, only positions and promptness can be checked.
- A fault's figures run from half a second before it until 3 s after its end, or until the next.
- A probe of the floor goes from a generator to a server, over as many connections as the plan names, and waits for two of four other servers. One in six is a write, which each of them syncs. The target for p99 uses probes of one operation's size. Then the probes carry all of the sale's bytes, and the generators send all of its packets, spread evenly. Last, all servers send to each other at once, which gives *link MB/s*; compare that with the *most MB/s* that a machine sent in the sale.
- A generator's `log` has a line for each second, which ends with one client's `Flow` when the hottest group is slow. Its `events.jsonl` has TCP's retransmits and timeouts by the second. For each fault's pending holds, it has the `steps`: when the client dialled, sent, asked and was answered, by node.

## [architecture.md](../docs/architecture.md)

- A hold that loses has no effects, so it takes only 31 bytes in the log. A reply that is too large for the outcome table is stored beside it ([entry 51](51-transactions.md)).
- A node is suspected if it is silent for longer than the network's jitter explains, has a far worse link than the others, or waits far longer for a processor than they would with its load. It is then on *probation* for a while, and leads no group. When a silent node turns out to be alive, its peers wait longer the next time.
- If the round trips to most neighbours have grown, a node waits for six times that growth, and at most 5 s or a quarter of the retention period, before it gives up on a leader or a follower, or calls itself cut off. A node that is short of processor time, and still answers pings, gets five more timeouts. One that [warns of pauses](255-a-node-warns-of-its-pauses.md) is waited for longer too.
- Large writes wait at their origin while the lanes have a queue. The node then waits at least 400 ms for a silent neighbour, and declines handovers for up to a minute ([why](bugs/history-6-a-burst-on-narrow-links.md)).
- Requests go through a follower after 300 ms. If that fails too, the lanes try small packets, and in the end the origin cancels its writes through the control lane. A leader with a slow disk is not replaced, because it applies an entry as soon as any majority has synced it.
- `replica.Replica` does Raft's input and output, and elections. Its parts are `rejoin.Self`, `grouptime.Keeper`, `catchup.Saver`, `Receiver` and `Sender`, `diskQueue`, `messenger`, `reads` and `Cut`; and while it leads, `leadership` with its `proposer`, `peerSet` and `checker`.
- The parts of `origin.Tracker` are `view`, `reads` and `writes`. Those of `api.conn` are `session`, `front.Pipeline` and `wire`. `server/wire.go` says what each part of `server.server` gets, and `server/verbs.go` who answers each verb.
- At the peak, a node reads its clients every 3 ms, and proposes their writes every 6 ([entry 191](191-reads-pass-while-writes-gather.md)). A busy node sends each peer one frame a round ([entry 318](318-few-packets-between-nodes.md)).
- Above 16 nodes, a starting node learns the leaders from one of eight *hubs*. A node with over 64 replicas lets writes gather for up to 24 ms under load, while reads pass ([entry 273](273-many-groups-again.md)).

## [testing.md](../docs/testing.md)

- CI runs 3,000 seeds of the simulator, and finds new tests and fuzzers by itself. The steps `large`, `timed` and `chaos` come last. With fewer than eight cores, `race`, `seeds`, `plant`, `proofs`, `fuzz` and `timed` run only when named. `taskset` limits a run to some cores, and `-record` updates `.ci/times`, by which the longest jobs start first.

## [glossary.md](../docs/glossary.md)

- A *reign* is the entries of one term, as one leader made them. A group's state lists its latest reigns, its *lineage*, to tell two histories apart.
