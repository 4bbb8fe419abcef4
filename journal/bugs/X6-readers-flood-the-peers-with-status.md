# X6. Readers made `status` call healthy nodes down, and stopped writes

**How it showed.** Eight readers at each of three nodes sent `VERDICT status` on tagged connections. Nearly every answer said that a node was down, and writes waited for over five seconds.

**Cause.** Each `status`, `pending` or `can-stop` called every other node, with a TLS handshake for each call, and a tagged connection runs 64 verbs at once.

**Fix.** Those who ask during one survey share the next, so each still gets one that began after it asked. A shared survey does not end with its first asker,
or the others would be told that every node is down. After a burst of four, surveys are paced to 500 calls a second. `recover`, `config` and a join have surveys of their own, and do not wait for readers.

**Cost.** While others ask too, an answer can take two surveys, and so twice as long if a node is silent. Among 320 nodes, one node makes a survey every 0.64 s at most, after the burst.

**Tests.** TestReadersCannotMakeTheStatusCallHealthyNodesDown, TestAskersShareRunsThatBeganAfterTheyAsked.

**Checked** by a model that did not write the fix: both tests fail without the sharing, and passed when repeated. The given one differs only in its mark and a helper's name. Reading the code found no way round the sharing; no other attack was run.
