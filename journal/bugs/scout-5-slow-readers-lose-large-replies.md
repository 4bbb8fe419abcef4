# scout-5. Slow readers at a starved proxy lost large replies

**Found by** a model that tested the fix of [edge-8](edge-8-a-fetch-had-its-own-timeout.md). It is what was left of sight-4.

**How it showed.** Eight clients pipelined scripts with replies of 200 KB, and read them after 3 s. On a busy machine, 445 to 530 of 800 got `COMMITTED` in place of their reply, in 3 rounds of 17. Before that fix, none did in 13.

To starve or pause the proxy did not bring it back. Four pauses of the nodes, of 200 to 350 ms each, did in 10 rounds of 10. A build that printed each failed fetch showed two causes.

**Cause 1.** The engine joins up to 1,000 questions in one `FATE`, whatever their replies weigh. Over 64 MiB, the node answers `ERR reply too large`, and the engine ended every one of them with that error.
The Go client shares that code, and asks in the same way about the writes that an election has caught.

**Fix.** Such a question is asked again in halves. Each reply fits alone.

**Cause 2.** A fetch gets what its write has left of the timeout. That was measured when the connection collected the write, which it does not while it is blocked in sending to a slow client.
So the client's 3 s counted, and each fetch had only its least time of 156 ms. A stall of the nodes then passed for an outage.

**Fix.** The proxy notes the time when the write finishes.

**Result.** With the first fix, 2 rounds of 10 still lost over 500 replies. With both, one round lost 14, in pauses of 350 ms. A fetch still ends with its write's timeout while the group seems cut off, as edge-8 demands.
In 15 outages of edge-8's script, the slowest answer took 2.9 s.

**Tests.** TestAQuestionIsAnsweredThoughOthersHaveLargeRepliesToo fails without the first fix, and TestAWriteThatLacksItsResponseTellsHowLongItTook without the second.
TestAFetchOutlastsItsFirstDeadlineAtASlowGroup fails without the call of `endFetch`, which no test had noticed.

**Changed test.** TestAFetchIsTimedFromItsCall now collects its writes late too. It expects the same times, and fails without the second fix.
