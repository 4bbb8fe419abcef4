# guards-6. Another site's page started profiles on a default node

**Expected to fail:** TestAPageThatHidesItsSiteCannotRequestTheMetrics.

**Partly mended.** That test sends the headers of a page that withholds its `Referer`.

**Found by** a model that tested the guards.

**How it showed.** In Firefox, a page went to `http://[::ffff:127.0.0.1]:7600/debug/pprof/profile`, and the profile ran.

**Cause.** The guard relied on `Sec-Fetch-Site`, which browsers send only to addresses that they take for secure.

**Fix.** A browser, known by its `User-Agent`, gets nothing under `/debug/` without that header. For the other pages, a `Referer` of another host stands in for it.

**What is left.** A page that withholds its `Referer` can still request the status page and the metrics at such an address. It cannot read them. That request looks like the operator's own, or like a monitor's that calls itself Mozilla.

**Cost.** At such an address, profiles need `go tool pprof` or `curl`.

**Tests.** TestABrowserThatNamesNoSiteGetsNoProfile, which sends a browser's headers. In Firefox, the case showed without the fix and not with it (one run each).
