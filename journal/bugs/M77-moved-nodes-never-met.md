# M77. Nodes that had all moved never met, if `--join` had only other nodes

**How it showed.** Found by a testing model, on real processes, while trying to break the fix of [M63](M63-nodes-at-new-addresses-were-taken-for-down.md). Ten nodes started at new addresses, and `--join` had the five that were not in the placement group.
Half the groups got no leader. `recover --accept-data-loss` freed 120 of 200 sold seats, though every node ran with its disk.

**Cause.** A move was not passed on, so two nodes that had moved met only if one was in the other's `--join`.

**Fix.** The testing model's. Until its move is listed, a node asks one address of `--join` in each round where its silent neighbours are, and calls them there. Each then learns the other's address from that node itself, so hearsay steers no traffic.
Meanwhile their calls keep a recovery from accepting loss ([M76](M76-signs-that-a-missing-node-runs.md)).

**Cost.** Up to 18 more calls in each round, from a node whose move is not listed and which has a silent neighbour. There is a new verb between nodes, `whereabouts`. A node of an earlier release answers it with an error, which is ignored.

**Tests.** TestNodesThatHaveMovedFindEachOtherThroughAThird fails without the fix. The first case was run again once: all ten were ready in 1.3 s, and nothing was lost. TLS was not run.

**Tested** by a model that did not write the fix: on real processes with TLS, 10 and 20 nodes met within 3 s under load, and lost nothing.
**The loss remained** if `--join` kept the old addresses beside one present one. The nodes then took up to 15 s to meet, or 30 s with 20 nodes, and a recovery begun at once freed sold seats: 3 times of 8 with 10 nodes, and 2 of 2 with 20. That is mended: [M91](M91-moved-nodes-met-slowly.md).
