# Single bugs

Those marked **open** are in [the known issues](../../docs/known-issues.md). Those marked **limit** are there or in [the fault model](../../docs/fault-model.md#limits), and their files argue that what is left has no fix.
Some were found twice: A4 is P3, M11 is X8, M14 is F3, S3 is X1, W2 is P5, and W5 is P2.

- [A1. A large MGET brought other clients' replies, or crashed the node](A1-a-call-queued-twice.md)
- [A2. Connections could exhaust a node's memory](A2-connections-exhausted-memory.md) **open**
- [A3. Transactions that read many keys delayed every verdict of their group](A3-transactions-that-name-much-room.md)
- [A5. One large `MGET` was answered several times, and deposed leaders](A5-one-large-read-answered-many-times.md)
- [A6. A transaction got COMMITTED in place of its reply, though nothing that it needed had failed](A6-a-reply-lost-behind-a-waiting-command.md)
- [A7. One dead leader made current nodes refuse reads between pipelined writes](A7-a-lost-transcript-refuses-reads.md)
- [A8. Writes that a node knew to have committed were told `UNKNOWN`](A8-committed-parts-called-unknown.md)
- [A9. A cluster's name was forgotten if the node was not ready](A9-a-forgotten-cluster-name.md)
- [A10. A clean stop destroyed the replies to writes that it had executed](A10-a-stop-destroyed-replies.md)
- [A11. On a tagged connection, one group's fetch held up another group's reply](A11-a-fetch-held-up-other-groups.md)
- [A12. After the fix of A8, a failover in a surge ended in a storm of elections](A12-a-sum-was-taken-for-a-sequence.md)
- [A13. A write of 20 KB waited for all of a burst of large replies to other clients](A13-a-write-waited-for-a-burst-of-replies.md)
- [A19. A write whose ID was dated ahead took effect after later writes of its connection](A19-a-write-that-was-ahead-took-effect-late.md)
- [A22. After a pause of the whole cluster, `FATE` said `IDAHEAD` of an ID that was dated now](A22-fate-called-a-current-id-ahead.md)
- [A23. A cluster client's `SCAN` and `DBSIZE` missed whole groups](A23-a-cluster-client-missed-groups.md)
- [A24. A large reply to `FATE` took more room than it had asked for](A24-a-reply-took-more-room-than-it-asked-for.md)
- [A25. After the fix of A19, a valid ID got `IDAHEAD` because of a resend behind it](A25-a-resend-made-a-valid-id-ahead.md)
- [A26. At a node without a current replica, a valid ID could still get `IDAHEAD`](A26-a-valid-id-is-called-ahead-without-a-replica.md)
- [A30. After a pause of its origin, a write that was ahead could still take effect late](A30-a-pause-hid-that-a-write-was-ahead.md)
- [A40. At the hard limit, a small command of many words was refused](A40-a-small-command-of-many-words.md)
- [A41. A `WATCH` that had no room left parked commands unanswered](A41-parked-commands-behind-a-refused-watch.md)
- [A42. At the hard limit on memory, a large write waits for room, also in a failover](A42-a-large-write-waits-for-room.md)
- [A50. After one refused `WATCH`, a pooled connection said `CROSSSLOT` for good](A50-a-refused-watch-kept-its-slot.md)
- [A51. A `FAILFAST` write is not refused by a node that cannot bound the floor](A51-no-refusal-without-a-known-floor.md)
- [A60. Old news of group time was taken for current, and made answers wrong](A60-old-news-of-group-time.md)
- [A61. A slow clock can hide that a node's news of group time is old](A61-a-slow-clock-hides-old-news.md)
- [A62. After the fix of A26, one client with a fast clock could fill a group's memory](A62-traces-filled-the-memory.md)
- [A70. At the hard limit, a small `WATCH` was refused](A70-a-small-watch-was-refused.md)
- [A80. A write that was ahead took effect after a later one whose ID had expired](A80-a-later-write-that-expired.md)
- [A81. A leader that had slept briefly made a `not-applied` wrong](A81-a-leader-that-slept-briefly.md)
- [A82. `FATE` said `not-applied` of an expired ID at a leader that had slept](A82-fate-at-a-replica-that-slept.md)
- [A83. A connection's share of memory did not include its watches](A83-a-share-without-its-watches.md)
- [A90. A resend with a valid ID shared an earlier copy's `IDAHEAD`](A90-a-resend-shared-an-idahead.md)
- [A91. A leader's lag and a late echo added up to a wrong `not-applied`](A91-two-lags-added-up.md)
- [A92. A clock that was set back hid that news of group time was old](A92-a-clock-that-was-set-back-hid-old-news.md)
- [A100. A node with a fast clock still let a valid resend share an `IDAHEAD`](A100-a-fast-clock-shared-an-idahead.md)
- [A101. An estimate of group time hid that a write had been ahead, and it took effect late](A101-an-estimate-hid-that-a-write-was-ahead.md)
- [A102. A write whose ID is over three minutes ahead can take effect after later ones](A102-a-write-far-ahead-takes-effect-late.md)
- [A110. `FATE` said `not-applied` of an expired ID at a leader that had slept and had its clock set back](A110-fate-at-a-leader-whose-clock-was-set-back.md)
- [A111. A follower's estimate passed for a reading of group time, and a write took effect late](A111-a-followers-estimate-passed-for-a-reading.md)
- [A112. A replica forgot its sleep while group time ran at half speed](A112-a-sleep-forgotten-at-half-speed.md)
- [A113. A node spun while it waited for group time after an election](A113-a-node-spun-while-it-waited-for-the-time.md)
- [A114. The bound on the floor rose without any sleep](A114-a-bound-rose-without-a-sleep.md)
- [A115. A deposed leader's estimate passed for a reading of group time](A115-a-deposed-leaders-estimate.md)
- [A120. A cut-off node among outdated voters does not say `unknown`, and its writes can expire](A120-a-cut-off-node-among-outdated-voters.md)
- [A130. The present leader's estimate passes for a reading of group time, and a write takes effect late](A130-the-present-leaders-estimate.md)
- [A131. A pause at a replica's first reading of group time counts as a sleep](A131-a-pause-at-the-first-reading.md)
- [C1. After a power cut, one large write kept a group down with every node up](C1-a-large-write-before-the-barrier.md)
- [C2. A leader whose disk had failed stayed in office if the other disks were nearly full](C2-a-dead-disk-among-full-ones.md)
- [C3. Group time that had once been ahead stayed ahead](C3-group-time-stayed-ahead.md)
- [C4. A node whose disk had failed leaked about 7 GB an hour](C4-replies-behind-a-dead-disk.md)
- [C5. Holds ended early, although a voter had stayed up and knew better](C5-a-voter-that-stayed-up.md)
- [C6. A lossy recovery or a restore ended holds early if group time had lagged](C6-recovery-ended-holds-early.md)
- [C7. A leader whose clocks had stopped ended holds early](C7-a-leader-whose-clocks-stopped.md)
- [C8. A grace period that had run out before two disks were lost still counted](C8-a-grace-period-from-before-the-loss.md)
- [C9. A learner's copy let a paused leader's hold end early](C9-a-hold-that-a-learner-had.md)
- [C10. Late votes let a paused leader's hold end early](C10-late-votes-and-a-lone-hold.md)
- [C11. A voter could get a paused leader's hold without learning of the pause](C11-a-hold-that-came-without-a-reading.md)
- [C12. A voter that started during a leader's pause did not report that pause](C12-a-pause-before-the-first-reading.md)
- [C13. One clock that jumps in two outages in a row can make holds late](C13-a-clock-that-jumps-in-two-outages.md)
- [C18. A voter that had no report yet did not report a leader's pause](C18-a-voter-without-a-report.md)
- [C22. A follower's short pause before a restart made holds late](C22-a-paused-follower-made-holds-late.md)
- [C23. Delayed messages before an election make holds late, and that adds up](C23-delays-before-elections-add-up.md)
- [C24. A first reading that had waited in a pause made holds late](C24-a-first-reading-that-waited-in-a-pause.md)
- [C25. A first reading that had waited in the network made holds late](C25-a-first-reading-that-waited-in-the-network.md)
- [C40. One heartbeat of a successor let a paused leader's hold end early](C40-a-successor-that-lacked-the-hold.md)
- [C41. Voters that had heard a later epoch ignored their leader's pause](C41-a-leader-with-an-earlier-epoch.md)
- [C42. A leader that was paused before it had rejoined ended its own hold early](C42-a-leader-paused-before-it-had-rejoined.md)
- [C43. A paused leader's hold ends early if no follower that has it can tell of the pause](C43-a-pause-that-no-follower-can-tell-of.md)
- [C44. A paused leader's hold ended early if its follower's clock jumped ahead](C44-a-follower-whose-clock-jumped-ahead.md)
- [C50. A hold ended early though one voter had measured the outage](C50-a-voter-whose-machine-stayed-up.md)
- [C55. One slow follower makes holds late at each restart of all processes](C55-one-slow-follower-and-restarts.md)
- [C56. A hold is late by a whole outage if the new leader has writes that nobody else has](C56-a-leader-with-writes-that-only-it-has.md)
- [C110. A lossy recovery ended holds early by the time that it took](C110-a-slow-recovery-ended-holds-early.md)
- [C111. While commits stalled, reads showed an expired hold for up to an election timeout](C111-a-stalled-log-showed-an-expired-hold.md)
- [E2. A write without `REQ` is not told its position](E2-a-plain-write-has-no-position.md)
- [E3. `not-applied` can be untrue if a caller of `FAILFAST` vouches wrongly](E3-a-caller-that-vouches-wrongly.md)
- [E7. A node that its machine does not run gives no verdicts](E7-a-frozen-node-gives-no-verdicts.md)
- [E9. A request ID is known to its key's group alone](E9-an-id-is-known-to-one-group.md)
- [F1. A test allowed too little for the socket](F1-a-test-allowed-too-little-for-the-socket.md)
- [F2. A test waited for commands that are rightly not read](F2-a-test-waited-for-commands-that-were-rightly-not-read.md)
- [F3 (also M14). `config set` accepted an election timeout that the links cannot keep](F3-a-round-trip-was-measured-too-short.md)
- [F4. The tests of `recover` raced with the balancer](F4-tests-of-recover-raced-with-the-balancer.md)
- [F5. A test took a refused read for a lost write](F5-a-refused-read-was-taken-for-a-lost-write.md)
- [F6. A node said `unknown` to new writes for up to 200 ms after its cut had healed](F6-unknown-just-after-a-heal.md)
- [F7. Writes that wait for admission miss the two election timeouts](F7-writes-that-wait-for-admission.md)
- [F8. Four tests failed on a starved machine](F8-tests-that-failed-on-a-starved-machine.md)
- [F9. CI measured the two election timeouts on a machine that its host was not running](F9-timed-steps-on-a-machine-that-is-not-run.md)
- [F15. The simulator dropped one kind of message, and blamed the node for `EXPIRED`](F15-a-filter-dropped-the-hold-on-the-floor.md)
- [F16. A node with four cores took more writes than it could decide in two timeouts](F16-a-node-took-more-than-it-could-decide.md)
- [F17. Tests of recoveries planned before their survivors had caught up](F17-survivors-that-had-yet-to-agree.md)
- [G1. Clients that hung up made a group's wait permanent](G1-hung-up-clients-prolong-an-outage.md)
- [G2. A large value on a narrow link set off a retry storm in the Go client](G2-large-value-on-a-narrow-link.md)
- [G3. `Fate` without a term said `Open` of an acknowledged write](G3-fate-without-a-term.md)
- [G4. In the Node example, one waiting group stopped the writes of all groups](G4-node-example-one-waiting-group.md)
- [G5. After an election, the default client sent a refused write again and again](G5-sent-again-after-an-election.md)
- [G6. An old write was sent without `FAILFAST` beside its young attempt](G6-old-write-sent-twice.md)
- [G7. The `verdict cancel` line that the tool advised could say `not-applied` of a committed write](G7-advised-cancel.md)
- [G8. `Won` was false for an `Incr` whose sum is zero](G8-won-for-a-sum-of-zero.md)
- [G9. An executed transaction was reported as having changed nothing](G9-executed-transaction-reported-as-lost.md)
- [G10. Resumed writes, `Cancel` and `Fate` were refused, as `Unknown`, with time left](G10-refused-resumes.md)
- [G11. Writes stayed on a dead connection for up to 4 s, while the node answered on another](G11-one-dead-connection.md)
- [G12. A client whose nodes had all moved never asked its seeds](G12-moved-nodes.md)
- [G13. The default client kept an unsent write silent for 4.9 s](G13-held-write-silent-for-seconds.md)
- [G14. Callbacks that start the next write could overflow the stack](G14-nested-callbacks.md)
- [G15. One malformed ID made other callers' writes `Unknown`](G15-one-malformed-id.md)
- [G16. `Timeout: math.MaxInt64` ended writes as `Unknown` after 25 ms](G16-longest-timeout.md)
- [G17. `verdict get --json` altered a value that is not UTF-8](G17-get-as-json.md)
- [G18. `WithID` of a zero ID wrote twice](G18-zero-id.md)
- [G19. The example gateway told a buyer that her own seat was taken](G19-example-gateway-lost-id.md)
- [G20. A fresh write whose ID was dated ahead ended as `Unknown`](G20-id-ahead.md)
- [G21. A young write hid an overdue one in the client](G21-overdue-write-hidden.md)
- [G22. A short `Timeout` was overrun under a long election timeout](G22-timeout-overrun.md)
- [G23. One unanswered command made a busy connection's tag ring grow to hundreds of MB](G23-tag-ring.md)
- [G24. After a stall, the client settled only 160 writes a second with `Cancel` or `Fate`](G24-only-commits-made-room.md)
- [G25. While a group had no leader, writes with `Once` were silent until their `Timeout`](G25-once-waited-for-the-timeout.md)
- [G26. The callbacks of a group that serves could fill the client's memory with writes for one that does not](G26-callbacks-filled-a-stalled-group.md)
- [G27. Resumed writes with `Once` were all sent to a node that had no leader](G27-resumed-writes-with-once.md)
- [G28. Resumed writes were all sent to a leader that had restarted, and knew of none](G28-a-restarted-leader-was-not-asked.md)
- [G29. The Go client's time to live wrapped round above 292 years](G29-a-long-time-to-live-wrapped-round.md)
- [G30. `Version` holds for a key that was absent, was written, and is absent again](G30-the-version-of-an-absent-key.md)
- [G31. With the guide's settings, a lost connection between `WATCH` and `EXEC` sold a seat twice](G31-a-watch-lost-in-a-reconnect.md)
- [G32. The guide advised running a transaction again whose reply was lost](G32-the-guide-advised-a-second-run.md)
- [G33. Writes with `Once` were sent to nodes that forwarded them to a lost leader](G33-once-was-forwarded-to-a-lost-leader.md)
- [G40. With `SpreadReads`, writes with `Once` went to a follower that had served before the outage](G40-once-trusted-an-old-read.md)
- [G41. The guide called a counter that reached zero a loss](G41-the-guide-called-a-count-of-zero-a-loss.md)
- [G50. A Go client without a connection missed a change of the settings for good](G50-a-missed-change-of-the-settings.md)
- [G51. If one caller gave up in an outage, the Go client refused later writes as overloaded](G51-one-caller-left-in-an-outage.md)
- [G52. Threads that shared the Python example kept returning to a frozen node](G52-python-threads-turned-back.md)
- [G53. With the guide's settings, three libraries waited many seconds for a lost node](G53-the-guides-settings-did-not-bound-an-attempt.md)
- [G60. After a change of the map, idle Go clients opened further connections at their first request](G60-a-changed-map-fed-a-storm-of-connections.md)
- [G70. After an election, the Go client's question waited behind other groups' backlog](G70-a-question-behind-a-backlog.md)
- [G100. On a long link, one caller who left got the next writes refused](G100-a-caller-left-on-a-long-link.md)
- [G101. The Go client took its own full queue for a failed node](G101-a-full-queue-was-taken-for-a-failed-node.md)
- [G102. When all its connections died silently, the Go client waited 2 to 4 s](G102-all-connections-died-silently.md)
- [G103. If it could not see that its connections were dead, the Go client waited 2 to 4 s](G103-dead-connections-that-cannot-be-seen.md) **limit**
- [G104. The probe of dead connections left the idle ones open](G104-a-probe-left-idle-connections-open.md)
- [G110. After two changes in a row, the Go client kept the old settings for five old timeouts](G110-two-changes-of-the-map-in-a-row.md)
- [G120. A Go client that only wrote stayed with a cut-off replica](G120-a-writer-stayed-with-a-cut-off-replica.md)
- [L1. Holds end early if the voters' clocks jump ahead while they are down](L1-clocks-that-jump-in-an-outage.md)
- [L2. An empty node beside an old copy can lose a write while a third voter is away](L2-an-empty-node-beside-an-old-copy.md)
- [L3. Old members that return after a lossy recovery can revive the old group](L3-old-members-after-a-lossy-recovery.md)
- [L4. A cluster that was founded with one replica serves from an old copy of its disk](L4-one-replica-on-an-old-copy.md)
- [M1. At the memory limit no node could join, and no replica could move](M1-no-orders-at-the-memory-limit.md)
- [M2. Nodes that started on empty folders by mistake ended their intact disks](M2-empty-folders-ended-intact-disks.md)
- [M3. Membership changes that committed were reported as `expired`](M3-committed-changes-were-reported-as-expired.md)
- [M4. A connected node said `unknown` after a cut of under two election timeouts](M4-unknown-after-a-short-cut.md)
- [M5. On slow links `status` called a healthy cluster dead](M5-distant-nodes-were-called-down.md)
- [M6. `move` said "have moved" when the move was called off](M6-a-move-that-was-called-off-succeeded.md)
- [M7. A node at a new address stayed cut off for as long as replicas moved](M7-a-new-address-waited-for-moves-to-end.md)
- [M8. `drain` put a majority into one zone without a word](M8-drain-crowded-a-zone-without-a-word.md)
- [M9. With a long `grace`, `recover` hung](M9-recover-sat-out-a-long-grace.md)
- [M10. `rebalance` planned for minutes in a large cluster with a small zone](M10-rebalance-planned-for-minutes.md)
- [M12. `/readyz` said that a healthy group had no leader, after every move](M12-readyz-failed-after-every-move.md)
- [M13. With one replica, the placement group's node could not change its address](M13-the-only-placement-node-could-not-change-its-address.md)
- [M15. `local` never started again after Ctrl-C in its first start](M15-local-did-not-start-after-an-interrupted-first-start.md)
- [M16. Lanes took a long round trip for silence, and dropped frames](M16-lanes-took-a-long-round-trip-for-silence.md)
- [M17. A start without the snapshots voided the intact log](M17-a-missing-snapshot-voided-its-log.md)
- [M18. A group waited for ever for an empty voter that the map did not list yet](M18-an-empty-voter-that-the-map-did-not-list.md)
- [M19. A start without the snapshots gave up a log that it could not read](M19-an-unreadable-log-without-snapshots.md)
- [M20. `backup --verify` passed a backup that its release cannot restore](M20-verify-passed-a-newer-format.md)
- [M21. With a long election timeout, `status` gave no answer during an election](M21-status-outlasted-its-timeout.md)
- [M22. A recovery that failed halfway said that nothing was changed](M22-a-failed-recovery-said-nothing-was-changed.md)
- [M26. A node that restarted at a new address said `unknown` in a healthy cluster](M26-unknown-at-a-new-address.md)
- [M27. After an interrupted founding, the `init` that was advised failed, and did not check a restore](M27-the-advised-init-failed.md)
- [M33. A removed node whose name was in use again exited with status 1, and said to stop the live node](M33-a-removed-node-was-taken-for-a-twin.md)
- [M34. A removed node whose disk had stalled did not stop](M34-a-removed-node-waited-for-its-disk.md)
- [M35. After a restore or a lossy recovery, the first write without an ID waited](M35-the-first-write-after-a-restore-waited.md)
- [M39. A recovery that accepts loss named too few folders to empty](M39-a-lossy-recovery-named-too-few-nodes.md)
- [M40. `backup` failed if a group had moved since it began](M40-a-backup-lost-a-group-that-moved.md)
- [M41. A node that could not read `claims` or `given-up` did not say what to do](M41-an-unreadable-record-of-recoveries.md)
- [M50. A recovery from a spare that had failed did not say to restart its node](M50-a-failed-recovery-from-a-spare.md)
- [M51. `init` advised emptying every folder of a restored cluster that was in use](M51-init-advised-emptying-a-cluster-in-use.md)
- [M52. A lossy recovery did not say that a pause keeps its groups at one replica](M52-a-pause-kept-recovered-groups-at-one-replica.md)
- [M53. The advice to restore did not say that it loses the later writes of every group](M53-the-advice-to-restore-hid-its-cost.md)
- [M60. `recover` at a node with an old map wiped out groups that served](M60-a-recovery-at-a-node-with-an-old-map.md)
- [M61. A connected majority stayed down, since one voter had missed a swap of nodes](M61-a-voter-missed-a-swap-of-nodes.md)
- [M62. Every operator's command failed if the first address of `--addr` was silent](M62-a-silent-first-address.md)
- [M63. Nodes at new addresses were taken for down, and `recover` then accepted loss](M63-nodes-at-new-addresses-were-taken-for-down.md)
- [M64. `recover` accepted loss in groups that served, if only new connections failed](M64-a-recovery-while-new-connections-failed.md)
- [M70. A volume that had been replaced from beneath did not say where the node's data was](M70-a-replaced-volume-hid-its-successor.md)
- [M71. A nearly full `log` volume went unnoticed](M71-a-nearly-full-log-volume.md)
- [M72. Nodes that named their cluster, and had started on empty folders, advised `init`](M72-empty-members-advised-init.md)
- [M73. With a long election timeout, `recover` gave up before it began](M73-recover-gave-up-before-it-began.md)
- [M75. An emptied node was admitted under its removed ID, and stopped for good](M75-admitted-in-a-removed-nodes-place.md)
- [M76. `recover` accepted loss though the missing nodes had just been heard from](M76-signs-that-a-missing-node-runs.md)
- [M77. Nodes that had all moved never met, if `--join` had only other nodes](M77-moved-nodes-never-met.md)
- [M78. After a short stall of the first address, a command acted on another cluster](M78-a-command-went-to-another-cluster.md)
- [M79. A copy of a folder was not refused while its original ran at an unlisted address](M79-a-copy-beside-a-moved-node.md)
- [M80. `recover` accepts loss at a node that is cut off from all that know better](M80-a-recovery-at-a-node-that-is-cut-off.md)
- [M86. `recover` advised `--accept-data-loss` where that did not help](M86-recover-advised-a-flag-that-did-not-help.md)
- [M90. `recover` accepted loss at a node that a controller was calling](M90-a-controllers-calls-were-no-sign.md)
- [M91. Moved nodes met slowly if most of `--join` was old, and a recovery meanwhile lost writes](M91-moved-nodes-met-slowly.md)
- [M100. A move's change can lack its true outcome if it expired and an operator made another](M100-an-expired-change-beside-an-operators.md)
- [M101. A survivor that has no record of a lossy recovery lets a second one begin](M101-a-survivor-forgets-a-recovery.md)
- [M102. An empty node can end a copy of the placement group that has moved to it unseen](M102-an-unseen-move-of-the-placement-group.md)
- [M110. A rebalance gave one zone a majority on the way](M110-a-move-gave-a-zone-a-majority.md)
- [M111. During a move, one zone can hold half of a group's voters](M111-a-zone-has-half-during-a-move.md)
- [M120. `can-stop` said yes for a leader whose followers could not reach each other](M120-can-stop-missed-a-cut-between-followers.md)
- [M121. Going back to 2cad112 can set terms and indexes back](M121-going-back-sets-positions-back.md)
- [N1. Groups that all needed one lagging node never served again](N1-every-group-needs-one-laggard.md)
- [N2. One burst of large values stopped writes for good on narrow links](N2-copies-in-a-narrow-lane.md)
- [N3. A reply within the limit was always refused over a gigabit link](N3-a-reply-slower-than-its-deadline.md)
- [N4. Trimming the log could clear the entries of an append that Raft still held](N4-a-trim-under-an-append.md)
- [N5. A large response was sent once more for every question about it](N5-a-large-response-for-every-question.md)
- [N6. A leader is deposed for the backlog in its own lanes](N6-a-leader-deposed-for-its-backlog.md) **open**
- [N7. Bytes that a lane dropped counted as carried](N7-dropped-bytes-counted-as-carried.md)
- [N8. Leaders gave up for ever on an append that was only slow](N8-a-leader-gave-up-on-a-slow-append.md)
- [N9. Entries were sent again while they still waited in the lane](N9-entries-sent-again-behind-themselves.md)
- [N10. A write that had waited for admission was told `unknown` late](N10-a-late-unknown-after-admission.md)
- [N11. A follower's writes were silent for ever behind a stuck lane](N11-writes-silent-behind-a-stuck-lane.md)
- [N12. A leader whose lanes were stuck could not be deposed](N12-a-stuck-leader-kept-its-office.md)
- [N13. Writes are silent behind a stuck lane that their node cannot go round](N13-a-stuck-lane-with-no-way-round.md)
- [N14. A detour kept to bad relays, though the direct lane had healed](N14-a-detour-kept-to-bad-relays.md)
- [N15. Two nodes with stuck lanes succeeded each other as leader](N15-two-stuck-nodes-succeeded-each-other.md)
- [N16. Two nodes that lost their large packets at once could silence a healthy majority](N16-two-stuck-nodes-at-once.md)
- [N20. Routes flapped, though the leader answered every probe](N20-routes-flapped.md)
- [N21. Two bad relays took all the turns](N21-two-bad-relays-took-all-turns.md)
- [N30. A node that reached a majority, but not its leader, said unknown](N30-unknown-two-relays-from-the-leader.md)
- [N35. In a large cluster, a second relay was found late or never](N35-a-second-relay-in-a-large-cluster.md)
- [N36. An answer from a deposed leader put off `unknown`](N36-a-late-unknown-beside-a-mute-voter.md)
- [N110. A restarted node without a replica never learnt the new term](N110-a-node-never-learnt-the-new-term.md)
- [P1. In a surge, verdicts come up to 1.4 s after the election](P1-late-verdicts-in-a-surge.md) **open**
- [P2. A voter that was lost in a cold election silenced its group for the grace period](P2-a-voter-lost-in-a-cold-election.md)
- [P3. Writes that waited through a long outage got `EXPIRED` or `UNKNOWN`](P3-writes-expired-in-an-outage.md)
- [P4. When a majority's disks stalled, connected nodes said `unknown`](P4-unknown-beside-stalled-disks.md)
- [P5. If the majority needs a voter that is far behind, verdicts wait for its whole catch-up](P5-verdicts-wait-for-a-laggard.md) **open**
- [P6. On an ordinary connection, a verdict waits for the commands before it](P6-a-verdict-waits-in-line.md)
- [P7. A member that was starting said that it belonged to no cluster](P7-a-starting-member-said-it-had-no-cluster.md)
- [S1. A second `recover --accept-data-loss` voided the first, and lost writes that were acknowledged after it](S1-a-second-recovery-voided-the-first.md)
- [S2. Going back to an older release silently dropped every write since the upgrade](S2-going-back-dropped-writes.md)
- [S4. After a failed restore, the `init` that it asked for founded an empty cluster](S4-init-after-a-failed-restore.md)
- [S5. Terms and indexes went back in a restore that followed a recovery](S5-positions-went-back.md)
- [S6. One failed read during a start deleted an intact snapshot or log](S6-a-failed-read-deleted-a-file.md)
- [S7. `recover --accept-data-loss` started a group again from one replica, though it had only to wait](S7-a-lossy-recovery-of-a-group-that-waits.md)
- [S8. `init` said `founded` of a restore that had lost some groups](S8-init-founded-a-partial-restore.md)
- [S9. After a start that could read none of the log, an ordinary restart lost the new log](S9-a-new-salt-hid-the-log.md)
- [S10. A crash while a second log was set aside dropped its entries unnoticed](S10-a-second-replay-lost-entries.md)
- [S11. Replicas that had set their files aside revived a group that was being recovered](S11-set-aside-replicas-revived-a-group.md)
- [S12. A log that was set aside passed for the newer one, once that was lost](S12-an-old-log-passed-for-a-lost-one.md)
- [S13. A log that came back could be vouched for, though its disk was proved to be an old copy](S13-a-returning-log-escaped-the-stale-mark.md)
- [S14. Zeros over the end of the log passed for a torn tail](S14-zeros-passed-for-a-torn-tail.md)
- [S15. Logs that were not mounted during a lossy recovery revived the old group](S15-unmounted-logs-revived-a-group.md)
- [S20. A start that found an older snapshot voided the intact log](S20-an-older-snapshot-voided-its-log.md)
- [S21. A replica of which only a snapshot was left passed for a whole one](S21-a-snapshot-without-records-passed-for-whole.md)
- [S22. A segment with a bad sector was reused, and cost the node its next log too](S22-a-bad-sector-was-reused.md)
- [S23. A log that was set aside unsynced could never be taken back](S23-a-log-was-set-aside-unsynced.md)
- [S24. A write waited while a free segment was read](S24-a-write-waited-for-a-free-segment.md)
- [S25. The readable part of a log looked newer than the whole, which never came back](S25-a-part-of-a-log-looked-newer.md)
- [S26. A map that could not be read was overwritten with an older one](S26-an-unreadable-map-was-overwritten.md)
- [S33. A recovery that ran out of disk hid the survivor, and `status` advised a restore](S33-a-failed-recovery-hid-its-source.md)
- [S34. A disk that had been full for a moment failed later, when it had room](S34-a-full-disk-failed-later.md)
- [S36. A log that was mounted over a running node passed for the one in use, and revived the old group](S36-a-log-that-was-mounted-late.md)
- [S37. A lossy recovery destroyed the other survivors' copies before the new history had a second one](S37-a-recovery-left-one-copy.md)
- [S38. A node overwrote the segments of a log that was mounted while it ran](S38-a-late-mount-was-overwritten.md)
- [S39. The source of a lossy recovery did not give up its own other logs](S39-the-source-kept-its-other-logs.md)
- [S43. A damaged `claims` file let a second lossy recovery void the first](S43-damaged-claims-were-forgotten.md)
- [S50. A node overwrote a data folder that was mounted while it ran](S50-a-late-mount-of-the-whole-folder.md)
- [S51. A node that had lost its `claims` advised emptying the last copy of another group](S51-lost-claims-and-the-last-copy.md)
- [S52. A damaged `given-up` file let a log that was given up count again](S52-a-damaged-given-up-was-forgotten.md)
- [S70. A log that came back after its node had rejoined without it passed for current](S70-a-log-that-came-back-passed-for-current.md)
- [S71. A node took another folder's log or snapshots for its own](S71-a-volume-of-another-folder.md)
- [S80. A start that was refused gave up the current log for good](S80-a-refused-start-gave-up-the-current-log.md)
- [S81. A log that was given up lost what it had set aside](S81-a-log-that-was-given-up-lost-its-entries.md)
- [S82. A full disk or one bad small file cost a node that had never had a recovery](S82-given-up-became-a-weak-point.md)
- [S90. An old copy of the data folder blanks a log that was begun after it](S90-an-old-folder-blanks-a-later-log.md)
- [S91. A data folder with no room for a name fails the disk at a start](S91-no-room-to-name-the-log.md)
- [S92. Each start leaves a file in the log, and a crash loop can use up the inodes](S92-tokens-pile-up.md)
- [S110. Versions repeated after a second restore or lossy recovery](S110-versions-outran-the-clock.md)
- [S120. A write that was lost with a site whose clocks were fast can be denied, and executed again](S120-a-lost-write-of-a-fast-site.md)
- [S130. A copy of the data folder from the middle of a run let an old log count](S130-a-copy-taught-an-old-log-a-token.md)
- [S140. A lossy recovery that had failed took effect at its source's next start](S140-a-failed-recovery-took-effect.md)
- [S141. A lossy recovery that says `failed` can still have taken effect](S141-a-failed-recovery-can-still-bind.md)
- [S142. A start on an old log removed the snapshot of a recovery that had served](S142-a-start-removed-a-recovery-that-had-served.md)
- [S143. After an unfinished recovery, a start on an old log can cost both snapshots](S143-two-starts-remove-both-snapshots.md)
- [S150. At a start, a sync that found no room was tried again](S150-a-failed-sync-at-a-start.md)
- [Storm. A hot group does not recover from a failover while its clients resend](Storm-resends-swamp-a-hot-group.md)
- [W1. A leader that answered many large reads fell silent and was deposed, and so was its successor](W1-a-backlog-of-reads-in-one-turn.md)
- [W3. A resend added to the backlog](W3-a-resend-adds-to-the-backlog.md)
- [W4. Writes for a group that waited filled a tagged connection, and held up all other groups](W4-a-waiting-group-filled-a-connection.md) **open**
- [W6. A node that made many large replies at once fell silent, and lost its groups](W6-large-replies-depose-a-leader.md)
- [ward-1. The repair sold a refunded cart's holds](ward-1-the-repair-sold-a-refunded-carts-holds.md)
- [watch-1. A busy node forgot watches of absent keys after a second](watch-1-a-busy-node-forgot-watches.md) **open**
- [X1. Running out of open files failed the disk until a restart](X1-out-of-open-files.md)
- [X2. Guests could send without end, and that stopped replication](X2-guests-that-send-without-end.md)
- [X3. Strangers in the TLS handshake took an empty node to over 4 GiB](X3-strangers-in-the-handshake.md)
- [X4. A web page could write to a node on loopback](X4-a-web-page-writes-to-a-node.md)
- [X5. A stranger at one `--join` address stopped every node at a cold start](X5-a-stranger-at-a-join-address-stopped-a-cold-start.md)
- [X6. Readers made `status` call healthy nodes down, and stopped writes](X6-readers-flood-the-peers-with-status.md)
- [X7. A node hung or died with the reader of its log](X7-the-reader-of-the-log.md)
- [X8. The peer port closed calls that it was serving, so `recover` failed with many groups](X8-the-lobby-closed-calls.md)
- [X9. A starting node could serve a call from another cluster](X9-a-starting-node-served-another-cluster.md)
- [X10. A node at another's address answered calls for it](X10-a-call-did-not-name-its-receiver.md)
- [X11. An empty node of the same name was taken for a twin](X11-an-empty-namesake-was-taken-for-a-twin.md)
- [X12. An empty node joined another cluster](X12-an-empty-node-joined-another-cluster.md)
- [X13. With TLS, a wrong wall clock kept a node from starting](X13-a-wrong-clock-with-tls.md)
- [X14. A flood on the peer port could still use up a node's files for a moment](X14-the-peer-port-accepted-faster-than-it-counted.md)

## Since d0d74786

A name such as `gateway-12` is that of the tester's part and of its find. Those with K were known at d0d74786.

- [audit-1. With slow disks and one node down, leaders handed over without end](audit-1-handovers-without-end.md)
- [audit-2. After clocks had been fast, holds by `PXAT` ended at once](audit-2-a-unix-time-after-fast-clocks.md)
- [audit-3. One clock that was 6 s fast made another node's restart stop half the groups](audit-3-one-fast-clock-ended-a-proof.md)
- [audit-4. Disks hung as a move ended, the power failed, and the group stayed down](audit-4-a-removed-replica-went-too-soon.md)
- [backup-1. A backup that was spliced from two passed `--verify`](backup-1-a-spliced-backup-passes.md)
- [backup-2. `restore` did not check that the data fits](backup-2-a-restore-does-not-check-for-room.md)
- [bounds-1. Releases of small holds could still kill a node](bounds-1-small-releases-with-larger-replies.md)
- [bounds-2. Redis closed an import that waited](bounds-2-redis-closed-a-waiting-import.md)
- [bounds-3. An export with a new secret dialled only the node that it was given](bounds-3-an-export-dialled-only-its-first-node.md)
- [bounds-4. A snapshot with a damaged inode cannot be replaced](bounds-4-a-damaged-inode-keeps-its-name.md)
- [bounds-5. A secret from a pipe was read twice](bounds-5-a-piped-secret-was-read-twice.md)
- [bounds-6. A slow transfer of one group pinned its node's whole log](bounds-6-a-slow-transfer-pinned-the-log.md)
- [bounds-7. Refusals under IDs of many dates killed a node](bounds-7-refusals-of-many-dates.md) **open**
- [carts-1. The repair of carts refunded a cart twice, and oversold a pool](carts-1-the-repair-refunded-twice.md)
- [carts-2. The repair brought back a refunded sale, and voided the next buyer's cart](carts-2-the-repair-revived-a-refunded-sale.md)
- [carts-3. The repair voided a paid cart for a void cart's lock](carts-3-a-dead-lock-voided-a-paid-cart.md)
- [carts-4. With no loss, the repair brought back a deleted show's sales](carts-4-the-repair-revived-deleted-sales.md)
- [carts-5. The Python package could not connect with RESP3](carts-5-python-failed-with-resp3.md)
- [carts-6. An ID that an old package began got `IDREUSED` from a new one](carts-6-an-old-packages-id-is-refused.md)
- [caught-1. A busy proxy stopped cancelling](caught-1-a-busy-proxy-stopped-cancelling.md)
- [caught-2. New scripts were refused after a failover was over](caught-2-new-scripts-were-refused-after-a-failover.md)
- [The leads of two models that tested the clients](clients-leads.md)
- [commands-1. One small transaction made a node allocate gigabytes](commands-1-a-small-transaction-took-gigabytes.md)
- [commands-2. Scripts differed from Redis in ways that the reference did not list](commands-2-scripts-differed-from-redis.md)
- [consensus-1. After two old disks returned, nodes disagreed on a key for good](consensus-1-two-histories-unnoticed.md)
- [consensus-2. One entry that did not fit ended four processes, at every start](consensus-2-one-entry-ended-four-processes.md)
- [consensus-3. One restart, while dead nodes were drained, stopped groups until an operator acted](consensus-3-one-start-ended-anothers-proof.md)
- [core-1. A transaction that was told `no-room` then committed](core-1-a-refused-transaction-committed.md)
- [cuts-1. After one hiccup, the proxy refused a library's steady stream for good](cuts-1-one-hiccup-refused-a-stream-for-good.md)
- [cuts-2. Four kinds of long cut went unnoticed](cuts-2-long-cuts-went-unnoticed.md)
- [cuts-3. A script past a limit on depth left half a transaction](cuts-3-a-deep-script-left-half-a-transaction.md)
- [data-1. One committed transaction killed its group's replicas at every start](data-1-a-transaction-killed-its-replicas-at-every-start.md)
- [data-2. A pipeline through the proxy ran past the memory limit](data-2-a-sequence-ran-past-the-memory-limit.md)
- [data-3. Watching an absent key took a transaction past the leader's bounds](data-3-unforeseen-work-counted-as-free.md)
- [data-4. One small transaction stalled its group for seconds](data-4-a-small-transaction-stalled-its-group.md)
- [data-5. A refused command did not abort its transaction](data-5-half-a-transaction.md)
- [data-6. Three valid commands were refused](data-6-three-valid-commands-were-refused.md)
- [data-8. Two encoded writes put a group into a loop of panics](data-8-a-wrong-forecast-made-replicas-panic.md)
- [data-9. A reader that was behind got `TRIMMED` in a rolling restart](data-9-a-rolling-restart-trimmed-a-reader.md)
- [dates-1. The proxy said `UNKNOWN` to thousands of holds, with no fault](dates-1-batches-began-without-time.md)
- [dates-2. A value over the limit left half a transaction](dates-2-a-large-value-left-half-a-transaction.md)
- [dates-3. A late `DEL` still undid a sale, if much input followed it](dates-3-a-hang-up-behind-input.md)
- [Defaults that were unsafe, and the leads of the tools' testers](defaults-what-was-unsafe.md)
- [design-1: a new leader's queue had no deadline](design-1-a-new-leaders-queue-had-no-deadline.md)
- [design-2. Pipelined PEXPIREs of a large value caused elections](design-2-pipelined-deadlines-caused-elections.md)
- [design-3. An entry's offsets wrapped, and its snapshot could not be loaded](design-3-an-entrys-offsets-wrapped.md)
- [disks-1. A log filled its own disk, and could never be cut](disks-1-a-log-filled-its-own-disk.md)
- [disks-2. Plain `GETSET`s of large values filled small disks](disks-2-replies-filled-the-disk.md) **open**
- [disks-3. A damaged inode kept a node from repairing itself](disks-3-a-damaged-inode-stopped-a-node.md)
- [doors-1. Naming the cluster locked the operator out of full nodes](doors-1-a-named-cluster-locked-the-operator-out.md)
- [doors-2. A renewed node with a slow clock refused older certificates](doors-2-a-renewed-node-refused-older-certificates.md)
- [doors-3. A distant fleet never got into a small node](doors-3-a-distant-fleet-never-got-in.md)
- [doors-4. `changes` and `user` hung under flock(1)](doors-4-tools-hung-under-flock.md)
- [doubt-1. Unread replies hide a half-close behind a full window](doubt-1-unread-replies-hide-a-half-close.md)
- [edge-2. The packages retried a cancelled write without end](edge-2-the-packages-retried-without-end.md)
- [edge-3. A change of secret made go-redis run part of a pipeline twice](edge-3-a-revocation-within-a-pipeline.md)
- [edge-4. The packages said `unknown` of writes that the proxy had never sent](edge-4-unknown-for-writes-that-were-never-sent.md)
- [edge-8. The fetch of a large reply had a timeout of its own](edge-8-a-fetch-had-its-own-timeout.md) **open**
- [The packages resent a write with `FAILFAST`](edge-lead-the-packages-resent-failfast.md)
- [edge-1. Over TLS, a `DEL` ran seconds after its client had closed](edge-1-tls-hid-a-hang-up.md)
- [edge-5. On a Unix socket, a half-closed client was there for ever](edge-5-a-half-closed-unix-socket.md)
- [edge-6. One reply revived a lease that had ended](edge-6-a-reply-revived-a-lease.md)
- [edge-7. A heal revived the writes that had waited through a cut](edge-7-a-heal-revived-a-lease.md)
- [encore-1. A handover refuses short scripts in a long pipeline](encore-1-a-handover-refuses-short-scripts.md) **open**
- [F20. A test waited for a node that was no longer the controller](F20-a-test-waited-for-a-former-controller.md)
- [F21. The load generator resent a cancelled ID for ever](F21-the-generator-resent-a-cancelled-id.md)
- [F22. A test forbade a rightful cancellation](F22-a-test-forbade-a-rightful-cancellation.md)
- [F23. A seed depended on the cache of scripts](F23-a-seed-depended-on-a-cache.md)
- [F24. A new leader that froze was spared for two election timeouts](F24-a-frozen-new-leader-was-spared.md)
- [F25. Large writes of other groups kept one out of the lane](F25-large-writes-starved-a-group.md)
- [F26. A test forgot that a second election makes a second backlog](F26-a-test-forgot-a-second-election.md)
- [F27. The audit's `id-window` was unsound, and `cancel-cause` nearly blind](F27-the-audits-window-of-ids-was-unsound.md)
- [F28. Two kinds of stale read could pass the checks](F28-no-test-caught-two-stale-reads.md)
- [F29. More tests that failed by chance](F29-more-tests-that-failed-by-chance.md)
- [F30. A test knew one of two true refusals](F30-a-test-knew-one-of-two-true-refusals.md)
- [F31. In the audit, a node saw its power cut coming](F31-a-power-cut-that-a-node-saw-coming.md)
- [fences-1. Under a leader with a fast clock, a restart was deaf for a second](fences-1-a-restart-was-deaf-for-a-second.md)
- [fences-2. One fast clock ended a proof if the voter that agreed was a second late](fences-2-a-late-voter-could-not-save-a-proof.md)
- [fences-3. A node with a slow clock ended another voter's proof](fences-3-a-slow-clock-ended-anothers-proof.md)
- [fences-4. A replica with another history was elected, and stopped the others](fences-4-a-restart-forgets-a-stop.md)
- [fences-5. A restart overwrites a replica that had stopped](fences-5-a-restart-overwrote-a-stopped-replica.md)
- [fences-6. A lossy recovery left a group on one voter](fences-6-a-recovery-left-one-voter.md)
- [fetch-1. A replica's own snapshot takes the room of the one that it fetches](fetch-1-two-drafts-shared-one-room.md)
- [floor-1. After restarts, an old ID stays valid for longer than the manual says](floor-1-old-ids-outlive-a-run-of-restarts.md)
- [record7. Four leads: a sold cart was called void, and an export went back in time](record7-four-leads.md)
- [front-1. With hiredis, Python sent back other bytes than it had read](front-1-hiredis-garbled-keys.md)
- [front-2. Options in a URL overrode those that the packages force](front-2-the-url-overrode-forced-options.md)
- [front-3. With the guide's settings, redis-py's transactions still repeated a write](front-3-redis-pys-watch-hid-a-commit.md)
- [gateway-1. `List` of a `Tag` left out keys whose tag is not at their start](gateway-1-a-tags-listing-left-out-keys.md)
- [gateway-2. A planned stop cut a pipeline, and go-redis ran it twice](gateway-2-a-stop-within-a-pipeline.md)
- [gateway-3. A script's own error passed for a node's verdict](gateway-3-a-scripts-error-passed-for-a-verdict.md)
- [gateway-4. A planned stop made ioredis repeat a write that was answered](gateway-4-a-stop-reset-a-busy-client.md)
- [gateway-5. A pipeline's timeouts added up, and go-redis ran it twice](gateway-5-a-pipelines-timeouts-added-up.md)
- [gateway-6. Behind forwarded ports, the client never left a node that was cut off](gateway-6-every-forwarded-port-led-to-one-node.md)
- [gateway-7. After `restore --groups`, a stored cursor got `ERR` for ever](gateway-7-an-old-cursor-never-got-trimmed.md)
- [gateway-8. Python raised for a write that had committed](gateway-8-redis-py-raised-from-inside-a-verdict.md)
- [gateway-9. Python's `close` made other threads' writes raise](gateway-9-close-took-a-writes-outcome.md)
- [gateway-10. In Node, a group that was down stalled holds on a healthy one](gateway-10-a-dead-group-stalled-node.md)
- [gateway-11. An ID that Go began could not be resumed from Python](gateway-11-an-id-could-not-change-language.md)
- [gateway-12. A plain `DEL` ran 2.4 s after its client had gone](gateway-12-a-del-outlived-its-client.md)
- [gateway-13. A stalled disk hid a hang-up, and a pipeline's `DEL`s undid sales](gateway-13-a-stall-hid-a-hang-up.md)
- [The leads of the model that tested the clients and the proxy](gateway-leads-what-became-of-them.md)
- [guards-1. A revoked secret still read, deleted and administered, minutes later](guards-1-a-revoked-secret-still-worked.md)
- [guards-2. A role that was given back never reached a running proxy](guards-2-a-role-given-back.md)
- [guards-3. Runs of `verdict user` at the same time erased the existing users](guards-3-parallel-runs-erased-users.md)
- [guards-4. `import` showed Redis's password in the process list](guards-4-a-password-in-the-process-list.md)
- [guards-5. The proxy took only a certificate that was marked as a node's](guards-5-a-proxy-needed-a-nodes-certificate.md)
- [guards-6. Another site's page started profiles on a default node](guards-6-a-page-started-profiles.md) **open**
- [guards-7. A backup that was taken in mid-sale restored half carts](guards-7-a-restore-left-half-carts.md)
- [guards-8. One command of a writer made snapshots and backups unloadable](guards-8-one-command-made-snapshots-unloadable.md)
- [guards-9. A transaction of PEXPIREs made a healthy cluster say `unknown`](guards-9-deadlines-made-the-feed-copy-gigabytes.md)
- [guards-10. An encoded WATCH escaped the limit of 1,024 keys](guards-10-an-encoded-watch-had-no-limit.md)
- [guards-11. Strangers who never logged in crashed a small node](guards-11-strangers-crashed-a-small-node.md)
- [history-1. A follower that was catching up gave a stale `PTTL`](history-1-a-stale-time-to-live.md)
- [history-3. A plain write that had waited in a cut undid a sale](history-3-a-write-that-waited-in-a-cut.md) **limit**
- [history-4. A hold lasted seconds too long when leaders failed in turn](history-4-a-hold-outlived-its-time.md)
- [history-6. One burst of large writes on narrow links stopped service](history-6-a-burst-on-narrow-links.md)
- [history-7. `TRIMMED` for changes that were still kept](history-7-trimmed-for-changes-that-were-kept.md)
- [history-8 (K7). go-redis repeated a pipeline that was served slowly](history-8-a-slow-pipeline-ran-twice.md)
- [history-9: verdicts waited behind scripts](history-9-verdicts-waited-behind-scripts.md) **open**
- [history-10: the proxy said `unknown cut-off` without a fault](history-10-unknown-without-a-fault.md)
- [history-12. Verdicts are late with large values pending](history-12-late-verdicts-with-large-values-pending.md) **open**
- [history-13. Verdicts are late with 20,000 holds pending on full links](history-13-late-verdicts-with-many-holds-pending.md) **open**
- [history-14: the proxy and the Go client said `unknown` in a cold start](history-14-unknown-in-a-cold-start.md)
- [history-15. A verdict waits behind another group's reply](history-15-a-verdict-behind-another-reply.md)
- [history-16. The guide's stock client could repeat a write](history-16-the-guide-let-libraries-resend.md) **limit**
- [history-17: `FAILFAST` writes waited in line at the proxy](history-17-failfast-writes-waited-in-line.md)
- [history-18. A starved cold start waited for the grace period again and again](history-18-a-starved-cold-start.md)
- [instant-1. An interrupted repair hid a lock from the gateways](instant-1-an-interrupted-repair-hid-a-lock.md)
- [instant-2. One node that was cut off cost a backup its instant](instant-2-a-cut-off-node-let-the-cut-lapse.md)
- [instant-4. `CLUSTER SLOTS` listed dead nodes, and node-redis reached no group](instant-4-dead-nodes-were-listed.md)
- [instant-5. A missing part left a later part of its cart locked](instant-5-a-missing-part-stranded-a-lock.md)
- [instant-6. Starved nodes found no instant for a backup](instant-6-starved-nodes-found-no-cut.md)
- [instant-8. A backup's pause made a new leader's verdicts late](instant-8-a-backup-paused-a-new-leader.md)
- [java-1. A large write from the Java example had no timeout](java-1-a-large-write-had-no-timeout.md)
- [instant-7. A backup of different instants exited with 0](instant-7-a-backup-of-different-instants-exited-with-0.md)
- [K1. The originals of three moved folders served at once, without a committed write](K1-three-moved-folders-served-at-once.md)
- [K9. A deposed leader said `no-room` of a committed ID](K9-a-deposed-leader-said-no-room.md)
- [K12. `DBSIZE` was wrong in two old libraries](K12-dbsize-in-two-old-libraries.md)
- [K13. Time was lost when leaders died before their first stamps](K13-a-trimmed-log-renamed-its-stamp.md)
- [K15. Suspicions of wrong answers that were never settled](K15-suspicions-that-were-never-settled.md)
- [K17. After a loss by old copies, the node with the true history panicked at each start](K17-the-true-history-panicked-at-each-start.md)
- [K18. A bare majority waits for an operator after a reboot, or after two restarts together](K18-a-bare-majority-waits-for-an-operator.md)
- [K19. A cut-off node among outdated voters waits, and does not say `unknown`](K19-a-wait-among-outdated-voters.md) **open**
- [K20. A flood of connections keeps new clients out](K20-a-flood-keeps-clients-out.md) **open**
- [K23. Verdicts were late on 320 machines](K23-late-verdicts-on-320-machines.md) **open**
- [K25. Verdicts are late if a group elects among starved voters](K25-an-election-among-starved-voters.md) **open**
- [K26. Verdicts are late if a hundred groups elect at a starved node](K26-many-elections-at-a-starved-node.md) **open**
- [K30: at a cut-off node, each command waited 400 ms in turn](K30-waits-added-up-at-a-cut-off-node.md)
- [K31. Each relay that drops large packets delays a write](K31-each-faulty-relay-delays-a-write.md) **open**
- [K32. Verdicts are late on shared cores, even after a graceful stop](K32-late-verdicts-on-shared-cores.md) **open**
- [K36. A node whose only way is through a stranger says `unknown`](K36-unknown-beside-a-stranger.md) **open**
- [K38: the proxy said `unknown` without a cut](K38-the-proxy-said-unknown-without-a-cut.md)
- [K40: a second fault loses the answers of a sequence](K40-a-second-fault-loses-a-sequences-answers.md) **open**
- [K41. New IDs get `EXPIRED` for 61 s after a restore or a lossy recovery](K41-new-ids-expire-after-a-loss.md) **open**
- [K42. The customer's sale is not carried in full](K42-the-sale-is-not-carried.md) **open**
- [K43. Answers are slow in a surge's first second](K43-slow-answers-as-a-surge-begins.md) **open**
- [K44. Clients refuse calls that their group has room for](K44-needless-refusals.md)
- [K45. Disks that another program keeps full stop reads and releases](K45-full-disks-stop-reads-and-releases.md) **open**
- [K46. A full disk can fail the store until a restart](K46-a-full-disk-needs-a-restart.md)
- [K48. A node whose clock was far behind refused a peer's newer certificate](K48-a-newer-certificate-and-a-slow-clock.md) **open**
- [K49: fresh plain writes were cancelled after the leader's clock had been moved on](K49-an-old-reading-of-a-moved-clock.md)
- [K50. One client's fast clock made others get `no-room` after a shortage](K50-a-fast-clock-prolonged-a-shortage.md)
- [K51. A crowd of the feed's readers makes holds fail](K51-a-crowd-of-readers-makes-holds-fail.md) **open**
- [K52. A plain write that takes over 400 ms from the proxy to its node is always refused](K52-a-slow-way-from-the-proxy.md) **open**
- [K55. A leader that runs long scripts passed for starved](K55-a-busy-leader-passes-for-starved.md)
- [kernel-1. One group that could not commit stopped its leader's healthy groups](kernel-1-a-stalled-group-held-up-healthy-ones.md)
- [kernel-2. `t[i] = f()` used another index than in Redis](kernel-2-a-store-used-an-earlier-index.md)
- [kernel-3. While outcomes were out of room, a group did only 16 releases a round](kernel-3-a-shortage-let-in-16-releases-a-round.md)
- [kernel-4. New writes joined a hurried batch, and could not be passed](kernel-4-new-writes-joined-a-hurried-batch.md)
- [last-1. A `DEL` behind a block could still run 100 ms after its client had gone](last-1-a-del-just-after-a-hang-up.md)
- [Known failures that stay as limits](known-failures-that-stay-as-limits.md)
- [Every lead about the clients and the tools](leads-of-clients-and-tools.md)
- [Eight suspicions about the core and its storage](leads-of-consensus-core-and-storage.md)
- [Eight suspicions about disks](leads-of-disks.md)
- [ledger-1. With TLS, a connection's first commands were refused](ledger-1-first-commands-over-tls-were-refused.md)
- [ledger-2. Verdicts were late behind scripts on a tagged connection too](ledger-2-late-behind-scripts-on-a-tagged-connection.md)
- [lineage-3. A congestion that was over excused the next slow leader](lineage-3-a-past-congestion-excused-a-slow-leader.md)
- [lineage-4. Histories that parted in their first reign passed for one](lineage-4-the-first-reign-had-no-fingerprint.md)
- [meter-1. On 64 groups, COPYs still killed the nodes](meter-1-many-groups-ran-past-the-memory-limit.md) **open**
- [meter-2. One client that watched free seats made other clients' scripts wait for seconds](meter-2-a-watcher-held-up-other-clients-scripts.md)
- [meter-3. Transactions of long floats, within the limit, caused elections](meter-3-long-floats-in-many-groups-caused-elections.md)
- [mute-1. A node that could not send let an ID expire](mute-1-a-muted-node-let-an-id-expire.md)
- [oneway-1. Answers are late behind one-way cuts](oneway-1-late-answers-behind-one-way-cuts.md) **open**
- [operator-1. `import` left out a quarter of the keys, and exited with 0, if Redis restarted](operator-1-an-import-lost-keys-to-a-restart.md)
- [operator-2. After a full disk, `verdict changes >> file` had no whole line for a change](operator-2-an-export-lost-a-line.md)
- [operator-3. One key with the reserved prefix stopped `import` on every run](operator-3-a-reserved-key-stopped-an-import.md)
- [orders-1. After a lossy recovery, old replicas that returned served again](orders-1-old-replicas-outran-the-news.md)
- [orders-2. A lossy recovery overfilled the survivors](orders-2-a-lossy-recovery-overfilled-the-survivors.md)
- [orders-3. On narrow links a lossy recovery failed, whatever `--timeout` was](orders-3-a-call-had-five-seconds.md)
- [orders-4. A restore through one port never succeeded on narrow or long links](orders-4-a-restore-through-one-port.md)
- [orders-5. With one link cut, an empty node replaced a node that was serving](orders-5-an-empty-node-replaced-a-serving-one.md)
- [packages-1. Stock cluster clients stay with a node that is cut off](packages-1-cluster-clients-stay-with-a-cut-off-node.md) **limit**
- [packages-2. Node's `confirmCart` threw `Refused` for a cart that was then sold](packages-2-a-refused-cart-was-sold.md)
- [packages-3. `won` was true for a conditional write that lost](packages-3-won-was-guessed-from-the-reply.md)
- [packages-4. With ioredis's `stringNumbers`, every hold won](packages-4-an-option-made-every-hold-win.md)
- [packages-6. Behind a load balancer, the proxy's clock jumped](packages-6-a-balancer-moved-the-proxys-clock.md)
- [packages-7. On a slow link from the proxy, a plain `DEL` outlived its lease](packages-7-a-lease-on-a-slow-link.md)
- [A lead of the packages' tester. `follow` could show a sold seat as free for a moment](packages-lead-follow-undid-its-listing.md)
- [passing-1. After a failover, a caught write ran before earlier writes of its connection](passing-1-a-caught-write-passed-an-earlier-one.md)
- [probe-1. Idle followers excused a leader at half speed](probe-1-idle-followers-excused-a-starved-leader.md)
- [recall-1. After a lost transcript, the proxy gave a reused ID another command's outcome](recall-1-a-reused-id-got-anothers-outcome.md)
- [repair-1. A refunded cart that was open again was not named](repair-1-a-refunded-cart-was-not-named.md)
- [repair-2. The guide had the operator overwrite another cart's lock](repair-2-the-guide-overwrote-a-lock.md)
- [repair-3. Carts that were settled by hand were named again](repair-3-settled-carts-were-named-again.md)
- [repair-4. A sold cart whose record was lost got no new one](repair-4-a-sold-cart-without-a-record.md)
- [reports-1. `import` made Redis evict keys, which were then in neither store](reports-1-an-import-made-redis-evict.md)
- [reports7-2 and 3. `import` exited with 0, and sold seats were free](reports7-3-an-import-left-sold-seats-free.md)
- [reports-2. `import` copied nothing from a Redis that was full](reports-2-nothing-from-a-full-redis.md)
- [reports-3. Readers that had hung up kept their memory](reports-3-readers-that-had-gone.md)
- [reports-4. With no room for outcomes, a lock library could not release its lock](reports-4-a-lock-could-not-be-released.md)
- [reports-6. `math.random` repeated across calls](reports-6-random-numbers-repeated.md)
- [roll-1. After `finalize`, d0d74786 can panic on a folder instead of giving its reason](roll-1-the-previous-release-panics-on-a-newer-log.md)
- [roll-2. At the memory limit, a locked cart without notes cannot be finished](roll-2-a-locked-cart-needs-room-for-its-notes.md)
- [room-1. A write that deleted a key and set it again passed for a release](room-1-a-release-that-freed-nothing.md)
- [room-2. In a shortage, a gateway with a slow clock could release nothing](room-2-a-slow-clock-could-release-nothing.md) **open**
- [room-5. A plain release by script was refused while brief outcomes were at their hard limit](room-5-a-plain-release-by-script.md)
- [rounds-1. The proxy refused short scripts after a failover](rounds-1-short-scripts-were-refused-after-a-failover.md)
- [rounds-2. A test forbade refused reads between late writes](rounds-2-a-test-forbade-refused-reads-between-late-writes.md)
- [rounds-3. A pipeline's fresh writes are refused for 400 ms after a silence of all peers](rounds-3-fresh-writes-are-refused-after-a-silence.md) **open**
- [runbook-1. An interrupted restore or recovery skipped the repair of carts](runbook-1-an-interrupted-restore-skipped-the-repair.md)
- [runbook-2. A restore forgot the term and index of group 0](runbook-2-a-restore-forgot-group-0s-position.md)
- [runbook-3. An export printed a seat's sale, and then its older hold and deletion](runbook-3-an-export-went-back-in-time.md)
- [runbook-4. An import stopped at the same key in every run](runbook-4-an-import-stopped-at-the-same-key.md)
- [runbook-5. An export stalled for good after a change of keys](runbook-5-an-export-kept-its-old-secret.md)
- [sale-1. The audit's recorder took a late reply for the next one](sale-1-the-recorder-read-a-late-reply.md)
- [sale-2. With hundreds of long scripts waiting, the proxy still said `unknown`](sale-2-unknown-behind-many-scripts.md)
- [sale-3. A second restart, while a proof was withheld, stopped groups](sale-3-a-second-restart-without-a-proof.md)
- [sale-4. After a downgrade, a withheld proof was believed](sale-4-a-downgrade-believed-a-withheld-proof.md)
- [scout-1. The proxy takes a library's steady stream for one pipeline](scout-1-a-steady-stream-is-taken-for-a-pipeline.md)
- [scout-2. The proxy refuses a library's stream that has over 16 MiB in flight](scout-2-a-stream-with-a-huge-backlog.md)
- [scout-4. A long script without a loop passes for short](scout-4-a-long-script-passes-for-short.md)
- [scout-5. Slow readers at a starved proxy lost large replies](scout-5-slow-readers-lose-large-replies.md)
- [seller-1. Node's `finishCarts` broke carts with a key that is not UTF-8](seller-1-node-damaged-a-carts-keys.md)
- [seller-2. After an interrupted call, Python gave the next caller its reply](seller-2-a-reply-went-to-the-next-caller.md)
- [seller-3. A repeated cart refunded tickets that it had sold](seller-3-a-sold-part-was-voided.md)
- [seller7-2. Threads that shared the Java example took each other's replies](seller7-2-java-threads-took-each-others-replies.md)
- [shopper-1. The caches of seats outgrew a node](shopper-1-the-caches-of-seats-outgrew-a-node.md)
- [shopper-2. Payments stopped at the memory limit](shopper-2-payments-stopped-at-the-memory-limit.md)
- [shopper-3. The notes of large carts went far beyond the memory limit](shopper-3-notes-beyond-the-memory-limit.md)
- [sight-1. Plain load can make a client seem to have gone](sight-1-plain-load-hides-a-client.md)
- [sight-5. `MULTI` closed a revoked connection in the middle of its pipeline](sight-5-multi-closed-a-revoked-connection.md)
- [spared-1. A new leader that freezes is spared until the leases have ended](spared-1-a-frozen-new-leader-outlasts-the-leases.md) **open**
- [starved-1. Starved nodes took each other for gone](starved-1-slow-was-taken-for-cut-off.md)
- [state-1. The outcomes of releases had no bound](state-1-releases-had-no-bound.md)
- [state-2. A quiet group's outcomes took ten times what was counted](state-2-a-quiet-groups-outcomes-were-undercounted.md)
- [state-3. A write that lost leaked the names of its keys](state-3-a-lost-write-leaked-its-keys.md)
- [state-4. A release that returned its hold was refused](state-4-a-release-that-returned-its-hold.md)
- [steady-1. The proxy took a slow large write for an outage](steady-1-a-probe-waited-for-credit.md)
- [stop-1. Nodes that stop together close their connections after 5.3 s](stop-1-nodes-that-stop-together-close-late.md)
- [stopped-1. A stopped replica pinned its node's log](stopped-1-a-stopped-replica-pins-the-log.md)
- [tape-1. `restore` refused a backup on the very nodes that it came from](tape-1-a-backup-did-not-fit-its-own-nodes.md)
- [tape-2. `backup` failed, with a false reason, amid plain writes with large replies](tape-2-a-shortage-stopped-backups.md)
- [tools-1. The systemd units killed every busy node and proxy](tools-1-the-units-killed-busy-nodes.md)
- [tools-2. Losing a zone during `config set replicas 5` stopped groups](tools-2-four-voters-in-three-zones.md)
- [tools-3. `restore` forgot `replicas`, so the new cluster refused every new key](tools-3-a-restore-forgot-replicas.md)
- [tools-4. After a power cut in a move, `recover --yes` failed](tools-4-recover-left-out-the-learners.md)
- [tools-5. With two replicas, one restart during a drain stopped the groups](tools-5-two-voters-and-a-learner-took-no-proof.md)
- [tools-6. A voter with a failed disk counted as spare](tools-6-a-failed-disk-counted-as-spare.md)
- [tools-7. An empty node that was first in `--addr` blocked `status` and `recover`](tools-7-an-empty-node-blocked-recover.md)
- [tools-8. A `config set replicas` that was called off exited with 0](tools-8-a-growth-that-was-called-off.md)
- [vault-1. An archiver reported cuts that no restore found](vault-1-an-archiver-reported-cuts-that-no-restore-found.md)
- [vault-2. An import took half of an append-only file](vault-2-an-import-took-half-of-an-append-only-file.md)
- [resend-1. A copy of a committed transaction got `EXECABORT`](resend-1-a-false-execabort.md)
- [resend-2. A resent pipeline of `ONCE` can change its order](resend-2-a-resent-pipeline-changes-its-order.md)
- [resend-3. Two more false `EXECABORT`s](resend-3-two-more-false-execaborts.md)
- [resend-4. An ID that was left open twice lost its place](resend-4-an-id-lost-its-place.md)
- [review-299. An import made expiring fields last for ever](review-299-an-import-made-expiring-fields-last.md)
- [bridge-1. A starved leader's side looked for no relay](bridge-1-a-starved-leader-looked-for-no-relay.md)
- [marks-1. Any value passed for the mark of a sale](marks-1-any-value-passed-for-a-sale.md)
- [window-1. The Go client said `Unknown` in an overload, with no node cut off](window-1-unknown-in-an-overload.md)
- [window-2. What homes forward starves a saturated leader's own clients](window-2-homes-starve-a-leaders-own-clients.md) **open**
- [outbox-1. An outbox that had used up its IDs dropped results](outbox-1-an-outbox-without-ids.md)
- [load-1. A resumed load exited with 0, and lacked keys](load-1-a-resumed-load-lacked-keys.md)
- [delete-1. `delete` removed keys that it had not listed](delete-1-keys-that-were-not-listed.md)
- [lists-1. On a slow machine, a failover can refuse BullMQ's scripts](lists-1-a-failover-can-refuse-bullmqs-scripts.md)
- [demand-1. A reader could make a node refuse other clients](demand-1-a-reader-could-claim-an-overload.md)
- [group-1. A starting node refused a transaction that named its group](group-1-a-starting-node-judged-a-group.md)
- [rescue-1. The Go client cancelled a write that it had itself resent](rescue-1-a-resent-write-was-cancelled.md)
- [shut-1. A shut window hid a hang-up, and leases were renewed](shut-1-a-shut-window-hid-a-hang-up.md)
- [level-1. A node that had missed `finalize` called a write with `ONCE` not run](level-1-a-copy-at-a-node-that-missed-finalize.md)
- [removed-1. A removed voter made a majority, so a cut-off node waited](removed-1-a-removed-voter-made-a-majority.md)
- [fate-1. A proxy answers `FATE` with `unknown` for a group without a leader](fate-1-a-proxy-says-unknown-of-a-group-without-a-leader.md)
- [distance-1. A leader's freeze passed for distance, and late writes ran](distance-1-a-freeze-passed-for-distance.md)
- [cart-1. Pipelined `CART WAIT`s killed a node or a proxy](cart-1-pipelined-waits-killed-a-node.md)
- [wire-9. A reader's transactions were logged, and stopped every hold](wire-9-a-readers-transactions-were-logged.md) **open** in part
- [types-10. Each replica kept its last large reply](types-10-each-replica-kept-its-last-reply.md)
- [input-3. An outbox's consumer passed the memory limit without bound](input-3-an-outboxs-consumer-passed-the-limit.md)
- [cart-4. A refund oversold a pool that was made anew](cart-4-a-refund-oversold-a-later-pool.md) **open** in part
- [shop-2. A sold cart was called `void` once it had been deleted](shop-2-a-deleted-cart-was-called-void.md) **open** in part
- [suspect-14. A pending cart could not be refunded, and was sold afterwards](suspect-14-a-cart-was-sold-after-its-refund.md)
- [cart-2. Carts that waited for a dead group stopped all others](cart-2-carts-of-a-dead-group-stopped-all.md)
- [cart-5. One `ZADD` stopped a list's carts](cart-5-a-stray-score-stopped-a-list.md)
- [input-5. A step that failed stopped its list, and results were dropped](input-5-a-failing-step-stopped-a-list.md)
- [storm-2. On slow machines, a hot group stays in a storm of resends](storm-2-slow-machines-stay-in-a-storm.md) **open**
- [ci-1. Two tests took a stall of the machine for a busy leader](ci-1-tests-took-a-stall-for-a-busy-leader.md)
- [field-4. ioredis sent a write long after its timeout](field-4-ioredis-sent-a-write-long-after-its-timeout.md)
- [wire-1. ioredis ran the script of a discarded transaction](wire-1-ioredis-ran-the-script-of-a-discarded-transaction.md)
- [history-16b. ioredis ran part of a transaction that had no pipeline](history-16b-ioredis-ran-part-of-a-transaction-that-had-no-pipeline.md)
- [wire-7. redis-py ran a transaction whose watch had died](wire-7-redis-py-ran-a-transaction-whose-watch-had-died.md)
- [wire-6. go-redis's full-duplex mode passed the adapter by](wire-6-go-rediss-full-duplex-mode-passed-the-adapter-by.md) **open**
- [suspect-7b. A resent pipeline read its own future](suspect-7b-a-resent-pipeline-read-its-own-future.md)
- [wire-5. The packages had their own rule for who won](wire-5-the-packages-had-their-own-rule-for-who-won.md)
- [shop-1. The command line called a won hold lost](shop-1-the-command-line-called-a-won-hold-lost.md)
- [suspect-8. After fast clocks and a restore, a committed write was called not-applied](suspect-8-after-fast-clocks-and-a-restore-a-committed-write-was-called-not-applied.md) **open**
- [clients-1. A cart lost some of its items on the way](clients-1-a-cart-lost-some-of-its-items-on-the-way.md)
- [wire-2. The Go client took NOGROUP for a failed node](wire-2-the-go-client-took-nogroup-for-a-failed-node.md)
- [shop-3. A blocking command ended as unknown with no fault](shop-3-a-blocking-command-ended-as-unknown-with-no-fault.md)
- [wire-8. One failed probe was the last for ten election timeouts](wire-8-one-failed-probe-was-the-last-for-ten-election-timeouts.md)
- [wire-12. The packages could make no call through a proxy with a tag](wire-12-the-packages-could-make-no-call-through-a-proxy-with-a-tag.md)
- [suspect-16. Waiting for a torn cart raised an error](suspect-16-waiting-for-a-torn-cart-raised-an-error.md)
- [cart-3. After a refund, commands waited for an earlier CART WAIT](cart-3-after-a-refund-commands-waited-for-an-earlier-cart-wait.md)
- [conn9-4. A double click on the shop's last seats voided the order](conn9-4-a-double-click-on-the-shops-last-seats-voided-the-order.md)
- [conn9-6. The shop's worker took any error to mean that its group was there](conn9-6-the-shops-worker-took-any-error-to-mean-that-its-group-was-there.md)
- [suspect-2. After a short pause, the `DEL` of a client that had closed freed a sold seat](suspect-2-a-close-that-had-arrived-was-ignored.md)
- [suspect-3. Input that flowed after a close kept leases alive](suspect-3-input-that-flowed-after-a-close.md)
- [wire-11. A write behind a blocked read ran after its client had left](wire-11-a-write-behind-a-block-outlived-its-client.md)
- [suspect-1. A lost forward ran half an election timeout late](suspect-1-a-lost-forward-ran-late.md)
- [suspect-20. A node that shared no group with the leader took a cut for distance](suspect-20-a-cut-passed-for-distance.md)
- [wire-3. A resent `FLUSHDB` deleted writes that were then acknowledged](wire-3-a-resent-flush-deleted-later-writes.md)
- [suspect-17. A watch of another slot hid the earlier copy of a transaction](suspect-17-a-watch-of-another-slot-hid-an-earlier-copy.md)
- [suspect-19. A node that had missed `finalize` said that a committed write had not run](suspect-19-an-attempt-at-a-node-that-missed-finalize.md)
- [suspect-21. A write that only its node or connection had refused ran after later ones](suspect-21-a-refusal-left-no-open-id.md)
- [suspect-7. A write passed an earlier one whose ID was ahead](suspect-7-a-write-passed-an-id-that-was-ahead.md)
- [suspect-4. `CANCEL` at a node said `not-applied` of a write that had committed behind `--tag`](suspect-4-a-cancel-missed-the-tags-group.md)
- [resend-5. A pipeline that had stopped moving was not found by its copy](resend-5-a-pipeline-that-had-stopped-was-not-listed.md)
- [J215. While the cluster is slow, a proxy's write with `ONCE` can be later than a lease](J215-a-a-slow-cluster-lengthens-a-proxys-lease.md) **open**
- [ledger8-4. A blocked read said that nothing came, from old state](ledger8-4-a-blocked-read-said-nothing-came.md) **open** in part
- [suspect-15. Input behind a blocked read ended it with null](suspect-15-input-ended-a-blocked-read.md)
- [field-6. Three replies differed from Redis's, and `INFO` had constants](field-6-three-replies-differed-from-redis.md) **open** in part
- [types-5. One frozen consumer kept all others waiting](types-5-a-frozen-consumer-starved-the-others.md) **open** in part
- [ledger8-2. Writes to another tag delayed a blocked read](ledger8-2-a-busy-tag-delayed-blocked-reads.md)
- [conn9-3. Subscribers stayed open and got nothing](conn9-3-subscribers-stayed-open-and-deaf.md)
- [conn9-5. `PUBLISH` counted a subscriber that did not get the message](conn9-5-publish-counted-a-subscriber-too-early.md)
- [outbox-1. One worker can get `refunded` while another still has `sold`](outbox-1-a-refund-overtakes-its-sale.md) **open**
- [core9-3. With `id-lead` lowered, the proxy said `unknown` with no cut, and the write ran later](core9-3-the-proxy-ignored-id-lead.md)
- [ops-4. Bursts of writes left an archive without cuts](ops-4-bursts-left-an-archive-without-cuts.md)
- [ops-3. With `--every` above five minutes, there was no second cut](ops-3-a-long-interval-gave-one-cut.md)
- [suspect-12. An archiver's fast clock pruned the history](suspect-12-a-fast-clock-pruned-the-history.md)
- [suspect-13. With an archiver's slow clock, `--until` restored the mistake](suspect-13-a-slow-clock-restored-the-mistake.md)
- [suspect-5. A restore far short of its time exited with 0](suspect-5-a-restore-fell-short-in-silence.md)
- [suspect-6. A backup's file was restored beside its serving cluster](suspect-6-a-backup-was-restored-beside-its-cluster.md)
- [ops-6. Other keys hid the old cluster from a restore](ops-6-other-keys-hid-the-old-cluster.md)
- [ops-1. A restore had an old number of replicas, and an old zone](ops-1-a-restore-had-an-old-layout.md)
- [field-2. A dropped download was called damage](field-2-a-dropped-download-was-called-damage.md)
- [field-5. A doubled slash caused endless copies, and cuts that could not be found](field-5-a-doubled-slash-caused-endless-copies.md)
- [field-1. One stalled connection stopped an archive, in silence](field-1-a-stalled-connection-stopped-an-archive.md)
- [ops-2. An archiver that started on a full volume never pruned](ops-2-a-full-volume-was-never-pruned.md)
- [field-3. A bucket with Object Lock took no upload, and the archiver ran on](field-3-a-locked-bucket-took-no-upload.md)
- [shop-4. An archiver whose user was no admin ran on](shop-4-an-archiver-without-the-role-ran-on.md)
- [vault-2. `--verify` called a pruned base missing](vault-2-verify-called-a-pruned-base-missing.md)
- [vault-3. Archivers ended each other's copies](vault-3-archivers-ended-each-others-copies.md)
- [ops9-6. An old archiver dropped `id-lead` for good](ops9-6-an-old-archiver-dropped-a-setting.md)
- [types-1. Replicas charged a range differently, and lost or doubled writes](types-1-replicas-charged-a-range-differently.md)
- [twins-1. Scripts' limits and draws differed between replicas](twins-1-scripts-differed-between-replicas.md)
- [ops-5. An archive's replay lacked sales, or panicked](ops-5-a-replay-differed-in-silence.md)
- [types-2. `ZSCAN` missed members when its key was stored over](types-2-zscan-missed-members.md)
- [dsync-1. A paired write could leave its file's new size unsynced](dsync-1-a-new-size-was-not-synced.md)
- [core9-1. Later changes applied to entries of level 11](core9-1-later-changes-applied-to-level-11.md)
- [suspect-10. `verdict changes` lost the sales that its loader had not stored](suspect-10-a-loader-that-died-lost-sales.md)
- [suspect-9. While its first node was down, a command acted on another cluster](suspect-9-a-command-acted-on-another-cluster.md)
- [ops10-1. After a run into a pipe, `verdict changes` skipped changes](ops10-1-a-restarted-export-skipped-changes.md)
- [ops10-2, ops10-3 and ops10-6. A command or proxy could still choose the wrong cluster](ops10-2-a-map-outvoted-the-addresses.md)
- [ops10-4. `import --rdb` exited with 0 without a sale from the second of the save](ops10-4-an-import-lacked-the-second-of-its-save.md)
- [ops10-5. Nothing said why an old proxy was refused a listing](ops10-5-an-old-proxy-hid-why-it-was-refused.md)
- [ops10-certs. `verdict certs` did not explain the key beside its folder](ops10-certs-a-key-beside-the-folder-went-unnamed.md)
- [ops10-tests. Four changed tests judged less than at aba25f05](ops10-tests-four-tests-had-become-weaker.md)
- [suspect-11. `SCAN … TYPE` killed a proxy of 1b9dac7c](suspect-11-a-scan-killed-an-old-proxy.md) **open** in part
- [suspect-18. An old `recover` left a cart half refunded](suspect-18-an-old-recover-left-a-cart-half-refunded.md)
- [J230-a. `import` exited with 0 from a stale or renamed file](J230-a-an-import-took-a-stale-file.md)
- [J232-b. `import` exited with 0 beside a surplus key](J232-b-an-import-left-a-surplus-hold.md)
- [defaults-14. `import` by URL made a full Redis evict keys, and showed its password](defaults-14-an-import-evicted-keys-and-showed-a-password.md)
- [defaults-21. A users file that could not be read kept revoked secrets valid](defaults-21-an-unreadable-users-file-kept-secrets.md)
- [defaults-19. The authority's key lay among the nodes' keys](defaults-19-the-authoritys-key-lay-among-the-nodes.md)
- [input-4. One stray key made every repair of carts fail](input-4-a-stray-key-failed-every-repair.md)
- [shop-5. Stale steps in the manual](shop-5-stale-steps-in-the-manual.md)
- [ci-2. A sender that pauses makes two pipelines, and its copy runs again](ci-2-a-pause-makes-two-pipelines.md) **open**
- [chart-1. A rollback of the chart can found an empty cluster](chart-1-a-rollback-can-found-a-cluster.md) **open**
- [core9-4. With `id-lead` lowered, a proxy's stale date had plain writes refused](core9-4-a-stale-date-refused-plain-writes.md)
- [K14. A time daemon could end holds early](K14-a-time-daemon-ended-holds-early.md)
- [ops9-2. Each interrupted load left a draft, until the group was full](ops9-2.md)
- [ops9-3. After a show's undo, half sold carts answered `sold`](ops9-3.md)
- [ops9-4. The undo of an interrupted `delete` refunded a cart twice](ops9-4.md)
- [ops9-5. `load` passed lines that the cluster refuses, and `restore --tag` refused a show for one wide entry](ops9-5.md)
- [ops9-7. A refund between a show's deletion and its undo was lost](ops9-7.md)
- [conn9-1. About 700 due jobs stopped a BullMQ queue for good](conn9-1.md) **open** in part
- [conn9-2. BullMQ ran a job that had succeeded again, and then called it failed](conn9-2.md)
- [twins10-1. An upgrade guessed at old entries](twins10-1-an-upgrade-guessed-at-old-entries.md) **limit**
- [twins10-3. `finalize` did not compare the replicas](twins10-3-finalize-did-not-compare.md)
- [twins10-4. A script of exactly 500,000 steps was logged though it was ambiguous](twins10-4-a-script-at-its-very-last-step.md)
- [cart10-1. Waits for a dead group's large carts hold up those of healthy groups](cart10-1-large-carts-waited-for-a-dead-group.md) **open**
- [cart10-2. After a load, a refund oversold a later pool again](cart10-2-a-load-brought-back-the-oversale.md)
- [cart10-3. After a load, refunds returned no units](cart10-3-refunds-returned-no-units-after-a-load.md)
- [cart10-4. Before `finalize`, a transaction that only reads was refused](cart10-4-a-read-only-transaction-was-refused.md)
- [cart10-5. A frozen consumer on a tagged connection kept all others waiting](cart10-5-a-tagged-consumer-starved-the-others.md)
- [late10-1 and late10-2. A close passed for `nc -N` behind a later command, and on a Unix socket](late10-1-a-close-behind-waiting-input.md)
- [late10-3. An idle client that ended TLS right behind its write was refused](late10-3-an-idle-client-with-tls.md)
- [late10-4. A refused `ONCE id EXEC` without a slot ended its connection](late10-4-an-exec-without-a-slot.md)
- [late10-5. A close cannot recall a write that its node has judged](late10-5-a-close-cannot-recall-a-judged-write.md) **limit**
- [late10-6. A close behind many small commands](late10-6-a-close-behind-many-small-commands.md) **limit**
- [J432. A `REQ` was told that nothing had run, though an attempt had committed](J432-a-req-was-told-that-nothing-had-run.md)
- [conn10-1. After a failed `multi({ pipeline: false })`, the adapter for ioredis refused every command](conn10-1-a-failed-multi-had-ioredis-refuse-every-command.md)
- [conn10-2. The adapter for ioredis named an ID that had no outcome](conn10-2-an-adapter-named-an-id-that-had-no-outcome.md)
- [conn10-3. A long `CHANGES` or `CART WAIT` timed out with no fault](conn10-3-a-long-changes-or-cart-wait-timed-out.md)
- [conn10-4. The guide said that a write that has lost changes nothing](conn10-4-the-guide-said-that-a-lost-write-changes-nothing.md)
- [conn10-5. One lost reply cost redis-py the answers of a pipeline's writes](conn10-5-a-lost-reply-cost-redis-py-a-pipelines-answers.md)
- [vault10-1. A spell of wrong clocks at the nodes spoilt an archive's history](vault10-1-a-spell-of-wrong-clocks-spoilt-the-history.md)
- [vault10-2. No test showed that a held log is bounded](vault10-2-no-test-bounded-a-held-log.md)
- [cart11-1. A second undo, from a later backup, oversold a pool](cart11-1-a-second-undo-oversold-a-pool.md)
- [cart11-2. A load of some lines of an extract deletes carts' marks](cart11-2-a-cut-extract-deletes-marks.md)
- [cart11-3. A cart that was completed by hand got no units back](cart11-3-a-cart-completed-by-hand-got-no-units-back.md)
- [cart11-4. A refund that came while a cart's record was deleted is never made](cart11-4-a-refund-of-a-deleted-record-is-dropped.md)
- [up11-1. Two replicas set themselves aside, and the group was down for good](up11-1-two-replicas-set-themselves-aside.md)
- [up11-2. A restart during the fetch brought the guess back](up11-2-a-restart-brought-a-guess-back.md)
- [up11-3. A node guessed too soon, and right replicas copied it](up11-3-right-replicas-copied-a-guess.md)
- [up11-4. `finalize` skipped its comparison if a node was briefly silent](up11-4-finalize-skipped-its-comparison.md)
- [door11-1. ioredis's adapter took any `INFO` to mean that there is no tag](door11-1-any-info-meant-no-tag.md)
- [door11-2. A package that had not reached its proxy gave a bare ID](door11-2-an-unlearned-tag-meant-none.md)
- [door11-3. At a tagged proxy of b01ab46a, an adapter names a bare ID](door11-3-an-old-proxy-hides-its-tag.md) **open**
- [door11-4. Two needless refusals](door11-4-two-needless-refusals.md) **open**
- [door11-5. `ONCE id{tag}` got a plain `ERR`, though its write had committed](door11-5-once-refused-a-tagged-id-plainly.md)
- [nohup-1. A test inherited an ignored hang-up](nohup-1-a-test-inherited-an-ignored-hang-up.md)
- [surge-4. `SlowestAttempt` timed attempts that were never sent](surge-4-unsent-attempts-were-timed.md)
- [surge-5. With 2,000 Go clients, a cluster did not recover from a surge](surge-5-a-surge-became-a-collapse.md)
- [surge-6. Thousands of clients that have not connected dial as a surge begins](surge-6-a-cold-crowd-dials-in-a-surge.md) **open**
- [tail-1. An archive without its last files restored with 0](tail-1-an-archive-without-its-last-files.md) **limit**
- [surge-1. Confirms waited out their timeout, and writes ended as `Unknown` with no cut](surge-1-confirms-waited-out-their-timeout.md)
- [surge-3. On a full link to the clients, writes ended as `Unknown`, and a backlog still grows](surge-3-a-full-link-to-the-clients.md) **open**
- [stall-1. Copies to huge pages stopped a busy process](stall-1-copies-to-huge-pages-stopped-the-process.md)
- [credit-1. Resends passed the origin's credit without a bound](credit-1-resends-passed-the-origins-credit.md)
- [turn-1. A client took turns without end](turn-1-a-client-took-turns-without-end.md)
- [turn-2. One place in a window was given many times](turn-2-one-place-in-a-window-was-given-many-times.md)
- [margin-1. A lasting shortage used up a short timeout](margin-1-a-lasting-shortage-used-up-a-short-timeout.md)
- [feed-1. A restarted replica had the change after all](feed-1-a-restarted-replica-had-the-change-after-all.md)
- [t2-1. A crowd's client waited for seconds at a second dead node](t2-1-a-crowds-client-waited-turns-for-a-second-dead-node.md)
- [t2-2. An earlier stall halved a short timeout](t2-2-a-stall-halved-a-short-timeout.md)
- [hot-1. A hot group stayed on a poor host](hot-1-a-hot-group-stayed-on-a-poor-host.md)
- [figures-1. An empty sale met its target](figures-1-an-empty-sale-met-its-target.md)
- [margin-2. A shortage that lasts leaves a backlog at some nodes](margin-2-a-lasting-shortage-leaves-a-backlog.md) **open**
