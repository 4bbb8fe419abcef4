# The journal

One file for each decision of design: the problem, the options with their numbers, and what failed. [Single bugs](bugs) have a folder of their own.
Models wrote and checked all of it. An entry describes the code of its time, and a later one may replace it.

- [01. How a proposal's fate is inferred after a term change](01-fate-after-a-term-change.md)
- [02. Every start may be from an old disk](02-rejoining.md)
- [03. Who campaigns, and when](03-succession.md)
- [04. Group time](04-group-time.md)
- [05. One loop a node, and what a wake-up costs](05-one-loop.md)
- [06. Where to wait in a surge](06-overload.md)
- [07. The baseline](07-baseline.md)
- [08. A killed process is slow to hang up](08-a-killed-process-lingers.md)
- [09. A request ID is scoped to its group](09-the-scope-of-an-id.md)
- [10. Keys and outcomes in dense, pointer-free arrays](10-state-in-dense-arrays.md)
- [11. Snapshots while writes go on](11-snapshots-while-writes-go-on.md)
- [12. Huge pages, and waiting for memory](12-huge-pages-and-prefetching.md)
- [13. The shared log: direct I/O, reused segments, and a file interface of our own](13-the-shared-log.md)
- [14. Telling a torn tail from damage](14-torn-or-damaged.md)
- [15. When to snapshot](15-when-to-snapshot.md)
- [16. Bounding replies whose size is not known](16-replies-of-unknown-size.md)
- [17. Two goroutines a connection, and what SCAN covers](17-connections.md)
- [18. What the client does when its leader goes](18-client-after-a-lost-leader.md)
- [19. What an operation costs in the client](19-client-cost.md)
- [20. Peer connections: silence, death, and the cost of idling](20-peer-connections.md)
- [21. A replica is founded once](21-founding-once.md)
- [22. Moves without state, and a ledger of changes](22-placement.md)
- [23. A sale that never sells out](23-a-sale-that-never-sells-out.md)
- [24. Judging a history from outside](24-judging-histories.md)
- [25. The backlog after an election](25-the-backlog-after-an-election.md)
- [26. What a slow node was sent twice](26-sent-twice.md)
- [27. Reads between writes](27-reads-between-writes.md)
- [28. When every disk is slow](28-when-every-disk-is-slow.md)
- [Bugs found](30-bugs-found.md)
- [31. The simulator](31-the-simulator.md)
- [32. A fair comparison with etcd](32-a-fair-shot-for-etcd.md)
- [33. State in memory, or in Pebble](33-state-in-memory-or-pebble.md)
- [34. Our own log, or Pebble as the log store](34-our-log-or-pebble.md)
- [35. Reads at the leader, or at followers](35-reads-at-leader-or-followers.md)
- [36. Fault tests that were changed after they failed](36-changed-fault-tests.md)
- [37. What the disk really does](37-the-disk-has-one-queue.md)
- [38. Cache misses, idle threads, and waits that bought nothing](38-cache-misses-and-threads.md)
- [40. Shutting the doors](40-shutting-the-doors.md)
- [41. Backup and restore](41-backup-and-restore.md)
- [50. What the fleet showed](50-what-the-fleet-showed.md)
- [51. Transactions](51-transactions.md)
- [52. Commands that Verdict lacks](52-commands-that-verdict-lacks.md)
- [53. Settings belong to the cluster](53-settings-belong-to-the-cluster.md)
- [54. Proving the rules, and holding the code to the proof](54-the-proof.md)
- [54b. Five reviews: do the models match the code?](54b-five-reviews-of-the-proof.md)
- [55. A simulator that finds holes in rejoining](55-a-simulator-that-finds-holes-in-rejoining.md)
- [56. A bare majority, a replaced node, and a lost tombstone](56-vouching-incarnations-and-tombstones.md)
- [57. What an operator sees and does after a power cut](57-the-operator-after-a-power-cut.md)
- [58. Four ways in which following the manual lost a write](58-four-ways-the-manual-lost-a-write.md)
- [60. Faults below TCP](60-faults-below-tcp.md)
- [61. One view of each neighbour's health](61-one-view-of-health.md)
- [62. One overload control](62-one-overload-control.md)
- [63. Read batches that overlap](63-overlapping-read-batches.md)
- [64. Catching up in the background](64-catching-up-in-the-background.md)
- [65. Snapshots as differences](65-snapshots-as-differences.md)
- [66. How the Go client goes round a bad node](66-going-round-a-bad-node.md)
- [67. Room for answers](67-room-for-answers.md)
- [68. A pipeline that is written before it is read](68-a-pipeline-that-is-written-first.md)
- [69. A quiet fleet](69-a-quiet-fleet.md)
- [70. Admission as a safety net](70-admission-as-a-safety-net.md)
- [71. Busy is not sick](71-busy-is-not-sick.md)
- [72. Where a lost node's groups go, and how they come back](72-successors-by-load.md)
- [73. Two settings of TCP](73-tcp-settings.md)
- [74. A replaced process that wakes](74-a-replaced-process-that-wakes.md)
- [75. The promise in a surge](75-the-promise-in-a-surge.md)
- [76. One level for every format](76-one-level.md)
- [77. A lease for each plain write](77-a-lease-for-each-plain-write.md)
- [78. A proxy for stock clients](78-the-proxy.md)
- [79. Keys age only by witnessed time](79-witnessed-time.md)
- [80. Forward a write only once its ID is known to be valid](80-forward-only-valid-ids.md)
- [81. Say only what is known of an ID](81-say-only-what-is-known-of-an-id.md)
- [82. A lost group beside a placement group that serves: generations](82-generations.md)
- [83. A lost placement group: name the dead, salvage, and found a successor](83-salvage.md)
- [84. One rule for empty folders](84-one-rule-for-empty-folders.md)
- [85. Nothing grows with the cluster's age](85-nothing-grows-with-age.md)
- [86. A move swaps one voter for another, under joint consensus](86-a-move-is-a-swap.md)
- [87. A group keeps its last 64 changes of members](87-a-group-keeps-its-changes.md)
- [88. Reloading certificates and users, and reading what people type](88-reloading-keys.md)
- [89. The version of an absent key](89-the-version-of-an-absent-key.md)
- [90. Streaming the log at a start](90-streaming-the-log-at-a-start.md)
- [91. A full disk](91-a-full-disk.md)
- [92. A memory limit by default](92-a-memory-limit-by-default.md)
- [93. A budget for outcomes](93-a-budget-for-outcomes.md)
- [94. Names and addresses](94-names.md)
- [95. Credit, in place of admission, quotas, marks and parking](95-credit.md)
- [96. Commands make effects, and only effects change the state](96-commands-make-effects.md)
- [96b. The log holds effects, which the leader computes over its unapplied entries](96b-logging-effects.md)
- [97. A budget for searching](97-a-budget-for-searching.md)
- [98. Judging every write that was offered](98-the-bars-of-overload.md)
- [99. Packages and a chart](99-packages-and-a-chart.md)
- [100. A node that is denied processor time](100-slow-nodes.md)
- [101. A failover with fewer rounds](101-a-failover-with-fewer-rounds.md)
- [101b. Five known issues that are limits](101b-five-limits.md)
- [102. The promises, checked again after the withdrawals](102-the-promises-checked-again.md)
- [103. Loops that own their sockets, and no barriers](103-loops-without-barriers.md)
- [104. A backlog has its verdicts in time](104-a-backlog-in-time.md)
- [105. A cheaper Go client and generator](105-a-cheaper-client.md)
- [106. No copy of a large batch](106-no-copy-of-a-large-batch.md)
- [107. Snapshots of what has changed](107-snapshots-of-what-has-changed.md)
- [108. The rest of Redis's string, expiry and key commands](108-the-rest-of-the-commands.md)
- [109. Pools: each hold is a hidden key, and a tree gives their sum](109-pools.md)
- [110. Credit in a surge: a base that crept, and credits too thin](110-credit-in-a-surge.md)
- [111. The read path: bundles, and a hot group](111-the-read-path.md)
- [112. Backups in pipes, and importing from Redis](112-data-in-and-out.md)
- [113. Scripts are deterministic and metered, on gopher-lua's parser](113-scripts.md)
- [114. Five machines, with credit and the new node](114-five-machines-with-credit-and-the-new-node.md)
- [115. A live seat map](115-a-live-seat-map.md)
- [116. A check of changed tests](116-a-check-of-changed-tests.md)
- [117. Where a failover's time goes](117-where-a-failovers-time-goes.md)
- [118. A node that is slow in spells](118-a-node-that-is-slow-in-spells.md)
- [119. Placement by load](119-placement-by-load.md)
- [120. Refuse only what cannot be served](120-refuse-only-what-cannot-be-served.md)
- [121. One sync for a batch on a slow disk](121-one-sync-on-a-slow-disk.md)
- [122. A backlog's last round, a resend's question, and where the bars of overload stand](122-where-the-bars-of-overload-stand.md)
- [123. A leader's checks are answered as they arrive](123-checks-answered-on-arrival.md)
- [124. The pace by load](124-the-pace-by-load.md)
- [125. A hot group, again](125-a-hot-group-again.md)
- [126. Stalls of the disk, and where the peak stands](126-stalls-of-the-disk.md)
- [127. One generator is enough](127-one-generator-is-enough.md)
- [128. Huge pages, 10,000 connections, and the proxy](128-huge-pages-and-many-connections.md)
- [129. The jobs besides the sale](129-the-jobs-besides-the-sale.md)
- [130. Rolling upgrades](130-rolling-upgrades.md)
- [131. Old formats, the number of replicas, and imports from a Redis Cluster](131-old-formats-replicas-and-imports.md)
- [132. The sync mark](132-the-sync-mark.md)
- [133. A control plane that grows with the change](133-a-control-plane-that-grows-with-the-change.md)
- [134. A fleet that is short of cores](134-a-fleet-that-is-short-of-cores.md)
- [135. One acceptance command](135-one-acceptance-command.md)
- [136. The sale on fifteen machines](136-the-sale-on-fifteen-machines.md)
- [137. Five, fifteen and forty-five machines](137-five-fifteen-and-forty-five-machines.md)
- [138. Idle groups sleep](138-idle-groups-sleep.md)
- [139. A restore to another number of groups](139-a-restore-to-other-groups.md)
- [140. A cart that any gateway can finish](140-the-cart.md)
- [141. Packages over the proxy](141-packages-over-the-proxy.md)
- [142. Judging scripts and the feed, and the bars of a whole sale](142-judging-scripts-and-the-feed.md)
- [143. One long script at a time](143-one-long-script-at-a-time.md)
- [144. The feed's readers have a share of the processors](144-the-feeds-share.md)
- [145. Seeing the traffic](145-seeing-the-traffic.md)
- [146. What a restart costs](146-what-a-restart-costs.md)
- [147. The audit of pools, scripts, the feed, upgrades and the sync mark](147-the-audit-of-the-new-features.md)
- [148. A manual that a newcomer can read](148-the-manual.md)
- [149. The peers at their best](149-the-peers-at-their-best.md)
- [150. A second check of changed tests](150-a-second-check-of-changed-tests.md)
- [151. Freeing files is what stalls the syncs](151-freeing-files-stalls-syncs.md)
- [152. Plain names, and no work in an initialiser](152-plain-names.md)
- [153. In a surge, what was caught goes first](153-what-was-caught-goes-first.md)
- [154. Judge an overload by the queue, and not by the credit](154-a-queue-not-a-credit.md)
- [155. Where the bars of overload stand now](155-where-the-bars-stand-now.md)
- [156. A backlog that would expire](156-a-backlog-that-would-expire.md)
- [157. The disk after a bulk load](157-the-disk-after-a-bulk-load.md)
- [158. Stores that miss the cache](158-stores-that-miss-the-cache.md)
- [159. What limits the closed loop](159-what-limits-the-closed-loop.md)
- [160. Bulk loading](160-bulk-loading.md)
- [161. A thread for a busy shard](161-a-thread-for-a-busy-shard.md)
- [162. A show opens](162-a-show-opens.md)
- [163. A failover's backlog moves in pieces](163-a-backlog-in-pieces.md)
- [164. Light loads, many connections, and where the bars of latency stand](164-the-bars-of-latency.md)
- [165. Elections on noisy machines](165-elections-on-noisy-machines.md)
- [166. Reads leave a slow leader](166-reads-leave-a-slow-leader.md)
- [168. Rehearsing the fleet](168-rehearsing-the-fleet.md)
- [169. Fifteen machines, old against new](169-fifteen-machines-old-against-new.md)
- [170. In a mild overload, the late writes were sent early](170-late-writes-are-sent-early.md)
- [171. A regrouped cluster starts above every old group](171-above-every-old-group.md)
- [172. Fewer rounds for many groups](172-fewer-rounds-for-many-groups.md)
- [173. A controller that timed out on its own work, and a pace for moves](173-a-controller-that-timed-out-on-itself.md)
- [174. The bars of a large cluster, run again](174-the-bars-of-a-large-cluster.md)
- [175. A script's reply in a pipeline, and the audit's other leftovers](175-a-scripts-reply-in-a-pipeline.md)
- [176. What groups without a leader send](176-what-leaderless-groups-send.md)
- [177. Two needless waits in a cold election, and the search of a large cluster](177-two-waits-and-a-search.md)
- [178. Parts that cannot reach the whole](178-parts-that-cannot-reach-the-whole.md)
- [179. A newcomer tries the manual](179-a-newcomer-tries-the-manual.md)
- [180. Cheaper seeds, what fresh ones found, and a level for new commands](180-fresh-seeds.md)
- [181. A third check: rejoining, risky changes and changed tests](181-a-third-check.md)
- [182. The sale on 320 machines](182-the-sale-on-320-machines.md)
- [183. The check after the last fix](183-the-check-after-the-last-fix.md)
- [184. Refusals do not choose the span](184-refusals-do-not-choose-the-span.md)
- [185. What is still refused near capacity](185-what-is-still-refused-near-capacity.md)
- [187. The long round was spent unread](187-the-long-round-was-spent-unread.md)
- [188. Which elections gain, and which copies](188-which-elections-gain.md)
- [189. A new leader that takes over the total makes verdicts late](189-a-new-leader-takes-over-the-total.md)
- [190. Two causes of a slower closed loop](190-two-causes-of-a-slower-closed-loop.md)
- [191. Reads pass while writes gather](191-reads-pass-while-writes-gather.md)
- [193. A short log after a bulk load](193-a-short-log-after-a-bulk-load.md)
- [194. Fewer misses in the state](194-fewer-misses-in-the-state.md)
- [195. The pace slows few callers](195-the-pace-slows-few-callers.md)
- [196. Forty-five machines again](196-forty-five-machines-again.md)
- [197. The hottest group behind a slow network](197-the-hottest-group-behind-a-slow-network.md)
- [198. The last sale on fifteen machines](198-the-last-sale-on-fifteen.md)
- [199. Tests that failed by chance](199-tests-that-failed-by-chance.md)
- [200. The tests on real nodes, under load](200-tests-on-real-nodes-under-load.md)
- [201. A plainer manual](201-a-plainer-manual.md)
- [202. Power cuts that reach the drive, and a proxy whose timeouts added up](202-power-cuts-that-reach-the-drive.md)
- [203. The last check](203-the-last-check.md)
- [204. The final figures](204-the-final-figures.md)
- [205. What the last fresh seeds found](205-what-the-last-fresh-seeds-found.md)
- [206. Two torn starts hid the log](206-two-torn-starts.md)
- [207. What the fixes cost](207-what-the-fixes-cost.md)
- [208. A deadline in every queue](208-a-deadline-in-every-queue.md)
- [209. What the later fixes cost](209-what-the-later-fixes-cost.md)
- [210. The contradictions](210-the-contradictions.md)
- [211. The check after the last fix](211-the-check-after-the-last-fix.md)
- [212. No client below level 10](212-no-client-below-level-10.md)
- [214. A queue is no evidence](214-a-queue-is-no-evidence.md)
- [215. `ONCE`: an ID for a library's writes](215-once.md)
- [216. Connections under the simulator](216-connections-under-the-simulator.md)
- [220. One window and one queue for each node](220-one-window-for-each-node.md)
- [221. Fewer packets from many clients](221-fewer-packets-from-many-clients.md)
- [225. Two times for a write, and a generator that keeps up](225-two-times-for-a-write.md)
- [226. The window on real processes, and a longer queue that was not kept](226-a-longer-queue-before-a-refusal.md)
- [230. An import that checks itself](230-an-import-that-checks-itself.md)
- [231. One dead group must not stall a gateway](231-one-dead-group.md)
- [232. Testing the archive and the import](232-testing-the-archive-and-the-import.md)
- [234. Adapters for three libraries](234-adapters.md)
- [235. The audit, through the adapters](235-the-audit-through-adapters.md)
- [236. Testing the new connections](236-testing-the-new-connections.md)
- [237. CI in lanes](237-ci-in-lanes.md)
- [238. Tests that are not about time](238-tests-that-are-not-about-time.md)
- [239. The independent check of changed tests](239-the-independent-check.md)
- [240. Collections: hidden rows, and one counted tree](240-collections.md)
- [241. Checking collections](241-checking-collections.md)
- [242. Reads between general writes](242-reads-between-general-writes.md)
- [243. Sorted sets](243-sorted-sets.md)
- [243b. A review of hashes and levels](243b-a-review-of-hashes-and-levels.md)
- [244. What strings pay for collections](244-what-strings-pay.md)
- [245. A continuous backup](245-a-continuous-backup.md)
- [250. Orders that wait for nobody](250-orders-that-wait-for-nobody.md)
- [251. After a cut, the lanes return together](251-lanes-return-together.md)
- [252. Why a long script is slow](252-why-a-long-script-is-slow.md)
- [255. A node warns of its own pauses](255-a-node-warns-of-its-pauses.md)
- [256. The window on five servers](256-the-window-on-five-servers.md)
- [257. Homes on fifteen servers](257-homes-on-fifteen-servers.md)
- [258. Failovers after the work on packets and rounds](258-failovers-after-the-speed-work.md)
- [270. A follower's short path](270-a-followers-short-path.md)
- [271. One sync for an intake](271-one-sync-for-an-intake.md)
- [272. One check for a node](272-one-check-for-a-node.md)
- [273. Many groups, again](273-many-groups-again.md)
- [274. What rounds cost now](274-what-rounds-cost-now.md)
- [260. Packets are no queue](260-packets-are-no-queue.md)
- [261. A new leader is not overloaded](261-a-new-leader-is-not-overloaded.md)
- [262. Full links, moving homes, and late verdicts](262-full-links-and-moving-homes.md)
- [263. Where the table of overload stands](263-where-the-table-stands.md)
- [265. Homes](265-homes.md)
- [266. A client's reads of a group as one request](266-bundles.md)
- [267. Reading in the zone](267-reading-in-the-zone.md)
- [268. What 470 clients cost](268-what-470-clients-cost.md)
- [275. The order of a resent pipeline](275-the-order-of-a-resent-pipeline.md)
- [280. A hold that reads first](280-a-hold-that-reads-first.md)
- [281. Rows of seats](281-rows-of-seats.md)
- [284. The server runs the cart](284-the-server-runs-the-cart.md)
- [276. What uses up a proxy's timeout](276-what-uses-up-a-timeout.md)
- [277. Reading past a command that waits](277-reading-past-a-command-that-waits.md)
- [278. One deadline is not built](278-one-deadline-is-not-built.md)
- [279. The scripts of plain writes, again](279-the-scripts-of-plain-writes-again.md)
- [344. Vouching on a timer](344-vouching-on-a-timer.md)
- [345. A folder's sync that finds no room](345-a-folder-sync-that-finds-no-room.md)
- [346. Shelving a stopped replica](346-shelving-a-stopped-replica.md)
- [347. Signals for balancers, and limits that move](347-signals-for-balancers.md)
- [348. Regions under a real sale](348-regions.md)
- [291. Testing where the new features meet](291-testing-where-features-meet.md)
- [288. Streams: blocks of entries, the newest in the head](288-streams.md)
- [289. Blocking reads wait in `front`](289-blocking-reads.md)
- [290. Checking streams, and collections in `chaos`](290-checking-streams.md)
- [292. Sets, bits and `struct`](292-sets-and-bits.md)
- [293. Importing collections](293-importing-collections.md)
- [294. Clients that would cache](294-clients-that-would-cache.md)
- [295. One tag for a program](295-one-tag-for-a-program.md)
- [299. A review of streams, sets, imports and tags](299-a-review-of-streams-sets-and-tags.md)
- [296. A review of carts and rows of seats](296-a-review-of-carts-and-rows.md)
- [298. A review of the critical path](298-a-review-of-the-critical-path.md)
- [300. A review of connections, and of changed tests](300-a-review-of-connections-and-changed-tests.md)
- [333. Java, asyncio, and replies that belong to another call](333-java-asyncio-and-crossed-replies.md)
- [334. The example shop](334-the-example-shop.md)
- [335. The outbox behind ten million writes](335-the-outbox-behind-ten-million-writes.md)
- [352. Old IDs between outages](352-old-ids-between-outages.md)
- [338. Loading and removing a show](338-loading-and-removing-a-show.md)
- [353. A second test of carts, flushes and reads](353-a-second-test-of-carts-flushes-and-reads.md)
- [311. Verdicts in a surge](311-verdicts-in-a-surge.md)
- [396. A full link](396-a-full-link.md)
- [397. Confirms in a cancelled backlog, and 470 clients](397-confirms-in-a-cancelled-backlog.md)
- [312. A hot group leaves a narrow link](312-a-hot-group-leaves-a-narrow-link.md)
- [318. Few packets between nodes](318-few-packets-between-nodes.md)
- [319. One entry for all homes](319-one-entry-for-all-homes.md)
- [301. A floor under the window](301-a-floor-under-the-window.md)
- [302. The node proves an overload](302-the-node-proves-an-overload.md)
- [303. A surge from four clients](303-a-surge-from-four-clients.md)
- [304. The table of overload, with the node as judge](304-the-table-of-overload.md)
- [339. One show from an archive](339-one-show-from-an-archive.md)
- [340. A shorter lead for IDs](340-a-shorter-lead-for-ids.md)
- [341. The archive's loss, and its cost in the tail](341-the-archives-bars.md)
- [326. A faster interpreter, with the same steps](326-a-faster-interpreter.md)
- [327. Scripts rest for their real time](327-scripts-rest-for-their-real-time.md)
- [328. Node's connections, and the feed's pause](328-nodes-connections-and-the-feeds-pause.md)
- [310. Failovers among many clients](310-failovers-among-many-clients.md)
- [355. Where the time goes in the sale](355-where-the-time-goes.md)
- [356. A gap between packets](356-a-gap-between-packets.md)
- [357. Homes, for hot groups and weak hosts](357-homes-for-hot-groups-and-weak-hosts.md)
- [358. Leaders, by what a host leaves](358-leaders-by-what-a-host-leaves.md)
- [320. Loops, prefetching, and what else did not pay](320-what-did-not-pay.md)
- [329. What an ordinary connection costs](329-what-an-ordinary-connection-costs.md)
- [360. Lists: places as names, and pops without a search](360-lists.md)
- [321. The bars of speed, again](321-the-bars-of-speed-again.md)
- [313. A vote that was never synced](313-a-vote-that-was-never-synced.md)
- [372. More parts for a replica and for an origin](372-parts-of-a-replica-and-of-an-origin.md)
- [373. The three gates on large work stay apart](373-three-gates-on-large-work.md)
- [365. A review of leads, loads, healing and clients](365-a-review-of-leads-loads-and-clients.md)
- [366. A check of the tests that entries 301 to 361 changed](366-a-check-of-changed-tests.md)
- [361. Messages go through the log, and come out of the feed](361-messages-in-the-log.md)
- [367. The archive after a bulk load](367-the-archive-after-a-bulk-load.md)
- [368. A harness for the sale of an hour](368-the-sale-of-an-hour.md)
- [375. Each correction of `health`, turned off](375-each-correction-of-health-turned-off.md)
- [376. The benchmarks of faults and of fleets stay apart](376-two-benchmarks-stay-apart.md)
- [378. A review of lists, blocking pops and messages](378-a-review-of-lists-and-messages.md)
- [380. Chance failures of the server's tests](380-chance-failures-of-the-servers-tests.md)
- [359. Two tests that failed once](359-two-tests-that-failed-once.md)
- [384. Tests on real clocks run apart from the heavy jobs](384-real-clocks-apart-from-heavy-jobs.md)
- [385. Tests that took a steady machine for granted](385-tests-that-took-a-steady-machine-for-granted.md)
- [415. A busy reader lost sight of a client with TLS](415-a-busy-reader-lost-sight-of-tls.md)
- [409. The sale of an hour](409-the-sale-of-an-hour.md)
- [410. The bars of speed, at the end](410-the-bars-of-speed-at-the-end.md)
- [407. A shorter manual](407-a-shorter-manual.md)
- [408. Details that left the manual](408-details-that-left-the-manual.md)
- [388. A Redis as the judge of the new types](388-a-redis-as-the-judge.md)
- [392. A review of the shop, signals, regions and the last fixes](392-a-review-of-the-shop-signals-and-regions.md)
- [402. Where a cart's time goes](402-where-a-carts-time-goes.md)
- [403. The last bars of collections](403-the-last-bars-of-collections.md)
- [389. The promises, checked with the new features](389-the-promises-checked-with-the-new-features.md)
- [414. The manual, followed by a newcomer](414-the-manual-followed-by-a-newcomer.md)
- [417. The last runs on machines](417-the-last-runs-on-machines.md)
- [416. A check of the last changed tests](416-a-check-of-the-last-changed-tests.md)
- [418. Fresh seeds, and the last runs of CI](418-fresh-seeds-and-the-last-runs-of-ci.md)
- [420. A run of CI in half the time](420-a-run-of-ci-in-half-the-time.md)
- [421. A storm at a fixed capacity](421-a-storm-at-a-fixed-capacity.md)
- [422. A witness for each core](422-a-witness-for-each-core.md)
- [440. The adapters guard where the library writes](440-adapters-guard-where-the-library-writes.md)
- [441. The server says who won](441-the-server-says-who-won.md)
- [442. SINCE in the packages](442-since-in-the-packages.md)
- [430. Late writes, by the evidence that is there](430-late-writes-by-evidence.md)
- [431. Tests of hang-ups, on a scripted socket](431-tests-of-hang-ups-on-a-scripted-socket.md)
- [432. One rule for a refused copy](432-one-rule-for-a-refused-copy.md)
- [460. Carts wait by group](460-carts-wait-by-group.md)
- [450. An archive that says when it fails](450-an-archive-that-says-when-it-fails.md)
- [419. One log gives one state](419-one-log-gives-one-state.md)
- [418b. The recovered work, and level 12](418b-the-recovered-work-and-level-12.md)
- [470. Tools that cannot know](470-tools-that-cannot-know.md)
- [480. Undoing a show with carts](480-undoing-a-show-with-carts.md)
- [481. Steps for the batches of job queues](481-steps-for-the-batches-of-job-queues.md)
- [490. A cart names its pools](490-a-cart-names-its-pools.md)
- [495. What a package learns from its proxy](495-what-a-package-learns-from-its-proxy.md)
- [496. Late writes that remain](496-late-writes-that-remain.md)
- [497. What the fixes cost, and what their testers found](497-what-the-fixes-cost-and-what-their-testers-found.md)
- [500. A round has a bound](500-a-round-has-a-bound.md)
- [501. A crowd waits its turn](501-a-crowd-waits-its-turn.md)
- [505. The smallest repair of the windows](505-the-smallest-repair.md)
- [515. One home, whatever happens](515-one-home-whatever-happens.md)
- [516. How long to wait for a silent leader](516-how-long-to-wait-for-a-silent-leader.md)
- [517. Clients that move as a herd](517-clients-that-move-as-a-herd.md)
- [535. An archive without its last files](535-an-archive-without-its-last-files.md)
- [536. A guess is withheld](536-a-guess-is-withheld.md)
- [537. A check of the untimed tests](537-a-check-of-the-untimed-tests.md)
- [538. Three holes in an undo](538-three-holes-in-an-undo.md)
- [520. A read takes one round trip](520-a-read-takes-one-round-trip.md)
- [530. Calls that skip their group](530-calls-that-skip-their-group.md)
- [531. What is left of a call](531-what-is-left-of-a-call.md)
- [524. The stall of a quarter of a second](524-the-stall.md)
- [525. What a forwarded write costs](525-what-a-forwarded-write-costs.md)
- [526. What did not pay in the write path](526-what-did-not-pay-in-the-write-path.md)
- [527. Heartbeats wait for the round](527-heartbeats-wait-for-the-round.md)
- [498. Where the time goes, before the work on speed](498-where-the-time-goes-before.md)
- [510. The node decides](510-the-node-decides.md)
- [511. A shortage is waited out](511-a-shortage-is-waited-out.md)
- [548. A check of the changed tests](548-a-check-of-the-changed-tests.md)
- [540. The client tells a shortage from a surge](540-a-shortage-is-waited-out.md)
- [541. Slack for a steady load](541-slack-for-a-steady-load.md)
- [542. A new leader takes the backlog](542-a-new-leader-takes-the-backlog.md)
- [543. Surges and cuts, before and after](543-surges-before-and-after.md)
- [544. Replies in step with requests](544-replies-in-step-with-requests.md)
- [545. Where a read waits](545-where-a-read-waits.md)
- [550. A hot group whose writes queue leaves a worse host](550-a-hot-group-leaves-a-worse-host.md)
- [552. The figures beside the release](552-the-figures-beside-the-release.md)
- [499. Where the time goes, after the work on speed](499-where-the-time-goes-after.md)
