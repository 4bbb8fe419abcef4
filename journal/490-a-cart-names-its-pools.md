# 490. A cart names its pools

**The problem.** A refund must not free units of a later pool under the same key ([cart-4](bugs/cart-4-a-refund-oversold-a-later-pool.md)). The first rule was that a pool must be older than the part's mark.
But a load, or an `EXPIRE`, gives new versions. A model that tested it got both errors: [an oversale](bugs/cart10-2-a-load-brought-back-the-oversale.md), and [refunds without units](bugs/cart10-3-refunds-returned-no-units-after-a-load.md).

**The rule.** A pool's *origin* is the version at which it was first made. An extract has it, and a load gives it back with `POOLORIGIN`. A lock writes the origins of its pools to `{tag}/cart:NAME:pools`, and units go back only to one of those.
The scripts of old gateways and of `repair-carts` cannot know this. So the evaluator knows their steps by their arguments, names the pools after such a lock, and lets `REFUND` in such a release do nothing to another pool.

| Option | Why not |
|---|---|
| Order the load's writes better | No order is right for a pool that is older than one mark and newer than another, if only some keys are loaded. |
| Put the origins in the mark | Old gateways compare its value with `lock` and `sold`. |
| Put them in the note | That expires after a week. |
| Give no units back if a part names no pools | A part that the operator has completed by hand names none. It is judged by versions, as is one from below level 12. |
| An option of `POOLLIMIT` | A new row of the table gets the check of the level for nothing. |

A load sets an origin only if the line has `restores`, since only then has it checked the carts against the pool.

**The cost.** One more key for each sold part with units, until its refund. It was not timed.

**Not covered.** Pools from below level 12 have no origin, and their carts name none. A load into a cluster below level 12 drops the origins. In another cluster, a later pool could by chance be made at the very version of a loaded one's origin.
