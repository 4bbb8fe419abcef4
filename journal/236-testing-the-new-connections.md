# 236. Testing the new connections

A model that had not written it tested 2e6247e7, which has entries [214](214-a-queue-is-no-evidence.md) to [216](216-connections-under-the-simulator.md), [220](220-one-window-for-each-node.md) and [231](231-one-dead-group.md).
Nodes, proxies and clients shared three cores of a busy machine, often with other runs. **Nothing was run on a later commit,** so the fix below has only its author's test.

## Two finds

Both came from reading `front`, `relay`, the proxy and the transactions of `api`, and each was then shown once on real processes.

**A false `EXECABORT`.** `MULTI`, `EVALSHA digest 0`, `INCR key`, `ONCE id EXEC` committed at one proxy. Its copy got `EXECABORT` at a proxy that lacked the script, which with `ONCE` says that no copy has run.
The unknown script had no key, and was taken for slot 0. The next key then made the transaction cross slots, so its ID was not cancelled. Five shapes whose script has a key were right.
96e50b37 mends it, and TestEveryCopyOfAOnceGetsTheFirstOnesReply has the case.

**A resent pipeline can change its order.** `ONCE a SET k held` gets `NOTREADY`, since its group is down. `ONCE b SET k sold` then commits, and the proxy dies. Both are sent again, and both get `OK`, but the key is `held`.
The refusal of a copy leaves its ID open, and an adapter's caller sees no error. This was staged on raw connections. It did not occur in 254 pipelines that were resent under random faults.
It is not mended. [The protocol](../docs/protocol.md#order) now names it as an exception.

## The record under faults

Five nodes and two proxies met kills, stops, pauses, cuts and resets. Each client owned a tag, and held every reply against a model. The Go client was not among them; its engine ran in the proxies.

| | Plain and `REQ` | With `ONCE` too |
|---|--:|--:|
| Seconds; faults | 100; 34 | 150; 47 |
| Results of writes | 204,538 | 396,415 |
| Reads | 92,484 | 165,837 |
| Refused IDs that were asked about again | 2,111 | 12,857 |
| Writes refused as `late` | 4,102 | 989 |
| `COPYREFUSED`; of those, sent once and checked not to have run | 0 | 5,538; 5,475 |
| Tags given up, since a plain write's fate could not be learnt | 24 | 61 |
| **Answers that differed from the model** | **0** | **0** |

The checks of `ONCE` are new, and were not tried against a planted violation. No plain pipeline was resent here, and no timing was judged.

## The finders' scripts

| Script | Exit | |
|---|--:|---|
| seller7-1, seller7-2, reports7-1, reports7-3, reports7-4, reports7-10 | 0 | |
| reports7-7 | 0 | It checks only that the flags exist. |
| gateway-5, history-3 | 0 | |
| history-8 | 0 | Thin: only 6 pipelines had no error, and it judges no others. |
| gateway-2 | 0 | It took 175 s, and a first run was ended by our own limit of 150. Of 19,152 pipelines, 18,740 failed during its 30 restarts; it judges the rest. |
| gateway-12 | 2 | See below. |
| plain-1, beside gateway-2 | 1 | 4 of 18 loads had errors. Three of go-redis outlasted its 5 s, and got `COPYREFUSED`. `redis-benchmark -P 1000` got `NOTAPPLIED late`. |
| plain-1, alone | 1 | 1 of 18: the slow scripts of entry 214, with 52% `COPYREFUSED`. None ran twice in either run. |

The `late` came with no injected fault. A starved proxy may have taken its wait for a pause, but that was not confirmed.

gateway-12 needs an `MGET` that waits for a dead group. By its third trial the proxy knows that group to be down, so the `DEL` behind it runs and is answered before the hang-up.
That is right, and breaks an assertion of the script. A copy with a fresh proxy for each trial, and the same assertions, exits with 0. No second model has checked that copy.

## What the whole of CI then found

On 96e50b37 it took 26 minutes, and three of 1,227 jobs failed. Each was mended in the check, by a model that had written part of the code; no second model has read these changes.

- **Three of 3,000 seeds** had a `CANCEL` answered as `cancelled` while the reference log had no outcome. A proxy's purge had cancelled the ID as a part of a sequence, and the reference noted only parts that commit. It now notes both.
- **FuzzWrite** checked a write at level 0 and applied it at the newest. The level's error hid that `ZREMRANGEBY…` had no arguments. A node refuses that write at either level.
- **TestShortOutagesInTurnUseUpAPipelinesTimeout** failed with the race detector. The proxy then refuses only 6,000 reads a second, so the outages ended, and it served the rest. That build now sends 4,000 reads.
  Its first refusal came after 0.63 s of a timeout of 1 s, which is not explained.
