# 537. A check of the untimed tests

A model that wrote none of them read each test that calls `untimed` at 626331d8, and did not at b01ab46a. Those are 53 tests and the helper `newBoxOffice`. The helper `withEachRedis` had the mark already. The mark means what it did: a lease of 10 s, an election timeout of 2 s and no suspicion.

**Only one of them existed at b01ab46a.** So only that one can have got weaker. The rest were checked against the rule in [Contributing](../CONTRIBUTING.md): no fault, and a subject that is not time.

| Tests | Verdict |
|---|---|
| TestPlainWritesBeforeAHalfCloseAreExecuted | **Weaker, and restored.** The mark also stretches the 50 ms after which a half-close is a hang-up to 1.25 s. Its twin under `synctest` has the usual lease, but no kernel. TestWithTheUsualLeaseWritesBeforeAHalfCloseAreExecuted now sends both loads 20 times to a real node of the usual build. It excuses only a refusal that has taken long enough for a stall. The marked test still has three nodes, and allows no refusal. With that threshold at zero, both twins fail. My first version only asked that some try be served, and passed even then. |
| TestQueuesAndAdaptersOutliveTheirLeader | **Against the rule, and left so.** It kills a leader. It is new since b01ab46a, and keeps the timeout of 200 ms. With the usual lease it passed 8 runs of 8 on two cores, but a stall of 400 ms would rightly fail it, and its libraries cannot repeat a write. TestLibrariesUnderATagOutliveTheirLeader has the same fault, proxy and real lease, with other libraries. |
| TestANodeThatCanOpenNoFileCatchesUpOnceItCan | It was suspected, but has no mark, and is the same as at b01ab46a. |
| The 8 of `adapter_ways_test.go`, and TestGoRedisSendsNoBareWriteOnAConnectionFromBeforeTheAdapter | Sound. Some lose a reply or kill a proxy, but no node. They judge what an adapter sends again, and a late write would only hide that. |
| The 5 of `archive_test.go`, the 2 of `show_drafts_test.go`, and the 8 of `shows_test.go` | Sound. Seven of them kill, interrupt or pause an archiver or a load, at a lone node. No lease or election is judged. |
| TestBlockingPops, TestACartsWaitBehindARefundHoldsUpNoLaterCommand, TestASlowSubscriberIsCutOffWithoutAGap | Sound. They judge order, or a least time, and the mark changes neither. The pop's half-close has no write behind it. |
| The 5 of `shop_test.go`, and the 8 of `packages_*_test.go` | Sound. Their only times are the shop's patience and a package's own timeout, against a fake proxy. |
| The other 11, and the tests of `newBoxOffice` | Sound. They compare replies, or a tool's results, with no fault. |
