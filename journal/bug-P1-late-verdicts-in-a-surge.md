# P1. In a surge, verdicts come up to 1.4 s after the election

**Open.** It is the brief's main case: a leader fails in mid-sale.

**How it showed.** The audit's plans `surge`, `surge-sale` and `surge-four-cores` offer three times the capacity, and kill or freeze a node.
At 2cad112 the default Go client had late verdicts in five runs of nine, and tagged connections in three. Each node had its own core, or five shared four.

**Cause.** The times were measured. Which line causes each is from reading.

1. A turn takes in twice what is in flight, and reads count. Turns took up to 145,000 requests and 285 ms.
2. The client's `FATE` shares a connection with those reads. One was answered after 1.3 s.
3. A node's running time counts at most two ticks of a long turn. So the refusal after half a timeout is late, and the metrics hide it.
4. An overloaded queue that has served nothing refuses with `no-leader`. The client then tries the next node at once, up to eight times in 0.9 s.
5. Slow new leaders are deposed, and each election restarts the client's clock.

**What was tried.** G5, G6, G13 and W1 are mended, and the surge is still late. Nothing has been tried yet for the causes above.
The proposals are to bound a turn by time, to give `FATE` a connection of its own, and to age waiting requests by elapsed time.

**Tests.** TestALongTurnCountsAsRunningTime shows the third cause, and is expected to fail.
TestVerdictsArePromptInASurge has five processes share two cores, and fails at times: in one run of four, 16,825 writes were late, and the last came after 1.5 s.

**Checked** by someone who did not write the tests: neither failed for another reason. The surge ran nine times on a busy machine, also on two cores and with a watchdog that killed nodes early. The long turn ran 20 times under the race detector.
