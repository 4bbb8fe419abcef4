# 202. Power cuts that reach the drive, and a proxy whose timeouts added up

A model that had written none of the code checked 5ca21089 and its successors, on four cores of a busy machine.
**It found one wrong result, which it mended for outages. No acknowledged write was lost, and no read was stale.**

## The wrong result

One group is down. go-redis 9.24, with its defaults, sends a proxy `INCR {b}`, `INCR {a}`, `MGET {a} {b}`, `GET {a}`. **The healthy group's counter rose by four.**
A command's 2.5 s began with its turn, so the pipeline took over 5 s, and the library sent it again. The audit's clients never resend, so its records only showed replies after up to 10 s.

| Option | |
|---|---|
| Count from arrival | Not built. A bulk load or a slow reader would be refused by a healthy cluster. |
| Refuse at once for a group that has failed for a timeout | Not built. It needs a probe, and changes every call in an outage. |
| **Count the time behind the connection's unserved commands** | The pipeline takes 2.5 s, and the counter rises by one. A group that is not failing keeps a tenth of the timeout. |

The audit found two mistakes in the fix. A pipeline that just filled the buffer lent its date to the next, and a short wait hid a longer one (4.3 s).
In `cold-losses` the slowest reply fell from 6.3 to 2.5 s. Time behind commands that are *served* slowly still does not count. One such pipeline took 3.8 s. That it can pass 5 s is argued, and is a known issue.

## The audit's power cuts dropped too little

The log is written with `O_DIRECT`, which passes the page cache that `unsynced` dropped. A second ext4 below each disk now stands for the drive's cache.

| A build that does not sync | Old cut | New cut |
|---|---|---|
| the log's segments or its end note | **passed** | fails: nodes lack acknowledged entries |
| the segments only | passed | passed; the end note's sync flushes the drive |
| snapshots | not run | passed; probably the log's syncs cover for them |

## `cold-losses`: the judge was wrong

Each of 66 late replies stood behind a command whose group had no leader: it had elected none, or the node that was then killed. All followed that command's reply within 205 ms.
The judge allowed for a client that gives up, but not for a proxy that does. It also gave a reply in line no limit at all.

## Runs

All plans ran but `surge`, `surge-sale` and `surge-four-cores`, which need eight or ten cores. Ten also ran with `-unsynced` and a proxy.

| Run | Result |
|---|---|
| `short.sh`, 5ca21089, seed 920211 | None wrong. Late: `surge-two-cores` 5,061, `sleepers` 67, `overload` 10, `moves` 1. |
| `short.sh`, 9a11dab5, seed 731906: 3.95 million calls | None wrong. Late: `surge-two-cores` 38,591 (1.3 s), `overload` 3, and side by side `cold-losses` 136 and `upgrade` 73 (2.3 s). |
| `short.sh`, 4493839d, seed 406153: 3.98 million calls | None wrong. Late: `surge-two-cores` 39,349 (1.6 s), `overload` 11, `upgrade` 2, `cold-losses` 56 (5.7 s; leaders gave up as in `cold-starts`, below). |
| 14 plans on 7a00dde5, with the peak pace forced for 85% of each second; half with proxies | None wrong. 14 late, at nodes that ran a tenth of the time. |
| `behind`, `narrow-behind`, `storm` | Late, as known: 3.8, 16.5 and 0.9 s. |
| `narrow-burst` | **Fails,** in five runs of five. |

Three or four jobs at a time on those cores was a mistake: a dozen further plans were late, by up to 3.2 s. Most were in time when run again with less beside them.
`large`, `large-values` and `seat-maps` had no such run. `pending-go` was late twice (554 ms), and took 217 ms alone.
`cold-starts` was late twice (9.4 s): a starved leader gave up just after a cold election, and its group waited about 5 s again. Later it took 238 ms.

**`narrow-burst` is an outage.** The plan resent cancelled IDs, but mending that changed nothing: 65 of 192 writes committed in 45 s, and the sale had about three commits a second for 85 s.
7ce2934a failed too, and d6876b1 in two runs of three, so the first guess of a regression was wrong. See [N6](bugs/N6-a-leader-deposed-for-its-backlog.md).
In the last run an ID that was dated 126.5 s ahead was executed, at some time in the next 76 s. That is right after 66.5 s, and the record cannot tell.

TestStockClientsBehindAProxyNoticeNoFault failed once while starved, and its message was not kept. A group had no leader for 0.8 s. Such a pause fails it before the fix too, with a true `NOTAPPLIED no-leader`.

## Changed tests

None of these has had an independent check yet.

- **In line** now includes a reply behind a proxy's whole timeout, and the 7 s for the other group's election count from this group's. In return `next-in-line` limits every such reply, and counts.
- A proxy's fault no longer counts towards a lost majority, which excuses less.
- `unsynced` also drops the drive's cache, and cuts one node.
- `demand` takes a new ID after `cancelled`, within the same limit.
- `upgrade` failed once because `status` exited with 1 just after `finalize`, while 29 leaders were being handed over. It now asks for up to 2 s.
