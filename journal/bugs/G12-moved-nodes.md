# G12. A client whose nodes had all moved never asked its seeds

**How it showed.** A client missed a change of all addresses, though its seed still led to the cluster. It failed until it was restarted if the old addresses were silent and its `Timeout` was short, or if another cluster had one of them.

**Cause.** The seeds come after five old addresses, each with a head start of 100 ms. The search ended at a request's `Timeout`, and at the first answer, even one that was then dropped.

**Fix.** A refresh has time for every address, and 2 to 10 s more; longer under a long election timeout. Another cluster's answer counts as an error. `Dial` keeps its `Timeout`.

**Cost.** None.

**Tests.** TestTheClientFindsNodesThatHaveMovedThroughItsSeed.

**Checked** by a model that did not write the fix: its test fails without it.
