# 353. A second test of carts, flushes and reads

A model that wrote none of entries 265 to 300 took up what they had left open. Everything shared three cores of a busy machine.

## Findings

- **`CART WAIT` said `sold` of a void cart,** if the seller had a value of its own under a mark's name. That is mended: [marks-1](bugs/marks-1-any-value-passed-for-a-sale.md).
- The audit's alarm in `copies` was the judge's mistake: [352](352-old-ids-between-outages.md).
- An outbox to which the seller adds an entry with the highest possible ID takes no further result, and carts still end. To replace the stream would drop its pending entries, so such an ID is now refused: [outbox-1](bugs/outbox-1-an-outbox-without-ids.md).

## The carts' test under the race detector

[284](284-the-server-runs-the-cart.md) lost the output of three failures of TestCartsStayWholeWhileLeadersAreKilled. Three runs beside three busy loops, as in `.ci/stress -race`, all failed again, after 131 to 135 s.
Each said `gave up waiting until more carts are sold`. Eighteen nodes with the detector shared three cores with those loops, and groups reached terms of 32 to 57. A buyer gives up within two seconds, so few heard `sold`. No node reported a race.

Those runs never reached the check. So a copy of the test waited at most 8 s for each step's sales, and went on to its kills and to the unchanged check. It ran twice at once, with the busy loops for its first 70 s.
Of 4,643 carts, 3,739 were sold, 75 refunded, 417 void and 412 never begun. **None was torn,** and the workers missed no result. The test is unchanged, and still fails on cores that are so starved. CI's job with the detector does not run it.

## What held

| Trial | Result |
|---|---|
| `FLUSHDB` of 12,000 keys under a tag, struck midway: the leader killed or frozen, all nodes frozen beyond `--timeout`, the proxy killed, and the proxy killed with a `DEL` in a frozen leader | In 25 flushes, `OK` always meant that no key was left, and a half-done flush said `UNFINISHED`. No key that was written afterwards went, nor any of another tag. It is now TestAFlushThatAFaultStrikesTakesOnlyItsOwnKeys, which fails if a flush hides its error. |
| Bundles and `TryHold` through homes, leaders and spread reads, against what other clients had been told, while leaders were frozen and killed | In 319,931 reads and 6,342 pairs of tries, with 60 faults: no stale read, no false `taken`, and no taken seat that passed for free. It is now TestBundlesAndTriesAreFreshOnEveryRoute, which fails at once if reads skip their index. |
| `chaos --seats` for 100 s, with 60 faults of 16 kinds, cuts among them | 399,293 operations passed, 266,789 of them on rows or `taken`. `prompt` was skipped. |
| `bench faults --record` with bundles and homes, at 8,000 a second: three each of `cut`, `cut-peers`, `cut-out` and `freeze` | All four histories passed. Three kinds missed the target for the slowest call, with 93 to 109 ms. |
| 48 forms of write, of every type, on the keys of seats, also in scripts that fail, at nodes, a proxy and a tag, with 16 leaders killed or frozen | In 44,358 transactions, `SEATMAP` and `HOLDBEST` agreed with `EXISTS`. So did 14,776 maps that were read between two looks at other nodes. The program was not kept. |
| Carts whose seats and pools had other types, or were replaced before a refund; a confirm and a refund in one `MULTI`; a flush under a blocked reader and under `WATCH`; an outbox with one slow group | As the manual says. |

## The simulator

In the script `homes`, half of the Go client's reads now stand for 2, 8 or 64, which is all that package `settle` sees of a bundle. 600 seeds passed, with 10,316 of them.
The code that fills and splits a bundle is in `engine`, and `TryHold` is in `client`. The simulator runs neither. A copy of their logic there would test only the copy, so the new test on real processes has them.

## The tests that entry 299 changed

| Change | Finding |
|---|---|
| Commands in proportion to the types, in five tests | Stricter: 2.5 times the commands, and the least number of judged cases rose with them. |
| Four more seeds in TestCollectionsAreForecastAndSaved | Stricter. With a planted `SPOP` that differs between runs, all four failed, and the eight old ones passed. |
| Its seeds with `-short` | As many writes in all, but 300 rounds with odd forms of commands where there were 480. Only the quick run and the race detector's use that; the full run has 1,200. |
| The import's expiring field | As strict. It still demands a failure, and names the key and the reason in place of a count. It fails if the field's time is ignored. |
| The other commits of that entry | They only add tests. |
