# The promises, checked again after the withdrawals

A model that wrote none of the code listed the promises, recorded the sale under faults, and read the fault model against that of d6876b1.

## The record

Seven runs (`results/audit.md` at 69a0d942) found no wrong answer. The audit's own power cuts only kill processes, so its judge had never seen unsynced data dropped.
A second recorder can do that, but has a weaker judge and no proxy. So its machines were put under `audit -addr`, which gained `-proxy-addr`.

Those two runs exit as late, by up to 14 s, and I first suspected the restart. But a machine without power sends no reset, so raw connections wait for their own timeouts, and the judge excuses a call only while its node is down.
As a diagnosis, each unanswered call to a node that went down was ended at that fault, and the records were judged again: no verdict was late. The judge is unchanged, and the results give the original counts.

## The list

Every withdrawal had its step in the changelog. Three had no row that said so: repair in place, `--abandon`, and going back to 2cad112. Eight newer promises had no row, and are D61 to D68.
The guarantees still named A102 and A130, which are mended.

## Changed tests

| Test | Judgement |
|---|---|
| Those of `DBSIZE` ([A23](bugs/A23-a-cluster-client-missed-groups.md)) | Sound. Where it was only a barrier, `DBSIZE ALL` is the same one. The counts are as exact. The sum after `READONLY` is withdrawn, and its test demands the error. |
| TestASurgeWithAKill | Stricter. Its five cases remain, late is now 1 ms over the limit and not 50, and reads must be usual a second sooner. |
| Those of the lossy recovery | [Journal 82](82-generations.md#the-independent-check) |

## The known issues and the fault model

No listed issue loses a write or gives a false answer. They are late verdicts, waits and refusals. N6 can give `EXPIRED`, and G103 `Unknown`, where the brief wants a verdict; neither says anything untrue.

One wrong answer is known and not listed: go-redis v8's cluster client, and redis-py 4 when told to ask all primaries, get a wrong `DBSIZE`. Only the protocol page says so.

The model has two exceptions that the withdrawals do not name:

- **A fast monotonic clock on any replica's machine** is outside it, where only a leader's was. A new leader takes the longest time that any witness counted, and used to take the shortest.
- **A plain write that the client's own network delays, with no hang-up behind it,** is executed late. That narrows the new rule on late writes, and no older promise. A node cannot see that wait.
