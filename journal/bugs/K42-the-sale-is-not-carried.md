# K42. The customer's sale is not carried in full

**Open, and no test shows it.** It takes millions of requests a second. `verdict accept` measures it on a fleet.

**Found by** a model that listed the failures which the journal and the documents already showed.

**How it showed.** 1.1% of the requests were refused on 15 servers ([journal 198](../198-the-last-sale-on-fifteen.md)), and 5.5% on 320 with an earlier build ([journal 182](../182-the-sale-on-320-machines.md)). On one machine, a run failed 173,339 requests with no election ([journal 204](../204-the-final-figures.md)).

**Cause.** On separate machines, see those entries and [K44](K44-needless-refusals.md). The cause on one machine is unknown.

**Not mended,** and nothing further was tried.
