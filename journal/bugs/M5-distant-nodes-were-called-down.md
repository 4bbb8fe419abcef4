# M5. On slow links `status` called a healthy cluster dead

**How it showed.** With a round trip of 800 ms and an election timeout of 8 s, writes committed. But `status` called every other node `DOWN` and advised `--accept-data-loss`, and `can-stop` always said no.

**Cause.** Every call between nodes had one second. A call takes three round trips, or four with TLS.

**Fix.** A call has its timeout and three round trips to connect. The round trip is the longer of the pings' two measures, the latest and the least recent; the latest alone can be seconds old. For a link that no ping has timed, it is the slowest that has been, and at least a quarter of the election timeout.
That is so between nodes that share no group, and at a node that has just started. The first fix missed the latter, whose `status` still advised `--accept-data-loss`. It counts as one second at most. Once connected, the call has its timeout again, and three times as long as connecting took.

Stretching every call with the election timeout was rejected: `pending` then waits for seconds for a frozen node on a fast link.

Two measurements assumed quick calls too. A clock's reading is now dated from the request, not from the dial. `config set election-timeout` measures for three seconds after its first survey, which by itself can take that long.

The fault model now states a longest round trip of 600 ms. That comes from the lanes, which have two seconds for the three round trips of a dial with TLS.

**Cost.** A silent node that shares no group with the asker, or has been silent since the asker started, delays a survey by three quarters of an election timeout more, and by three seconds at most. No format changes.

**Tests.** TestNodesThatAreFarApartAreNotCalledDown and TestCallsAllowForConnectingOverTheLongestRoundTrip. TestASilentNodeCanBeReplacedUnderALongElectionTimeout and
TestPendingHoldsAtFollowersGetVerdicts keep the waits short. The links are relays on loopback, without TLS. The dating of clocks has no test.

**Checked** by a model that did not write the fix: TestCallsAllowForConnectingOverTheLongestRoundTrip fails without the time to connect. With TLS, over relays with a round trip of 600 ms, `status`, `can-stop`, `move`, a replacement and a lossy recovery with its reading of clocks all worked.
`status` at a node that had just restarted did not; that is mended, and is now part of that test. No real long link was tried.

**Checked** again, for the node that has just started, by a model that did not write that: TestCallsAllowForConnectingOverTheLongestRoundTrip only gained a case, which fails without the fix.
TestPendingHoldsAtFollowersGetVerdicts needs its links timed before it pauses nodes. In 60 runs of that beginning on a loaded machine, they always were.
