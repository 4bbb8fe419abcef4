# meter-3. Transactions of long floats, within the limit, caused elections

**Found by** a model that tried to break the fix of [data-4](data-4-a-small-transaction-stalled-its-group.md).

**How it showed.** 64 transactions on 64 tags, each with 800 `INCREX`es of a number of 5,000 digits, gave 140 elections and 20 `unknown`.

**Cause.** Nothing bounded a node's groups together, as in [meter-1](meter-1-many-groups-ran-past-the-memory-limit.md). And floats were charged by their digits, though their time grows with the square of those. An exponent such as `1e-4900` was nearly free.

**Fix.** The node's pool alone left 33 elections. A number of n digits now also counts n²/4, and a sum counts the digits that its exponents stand for.
With 135 such commands each, just within the limit, all 64 transactions committed with no election, in one run.

**Cost.** A write may have about 140 operations on such numbers. Ordinary numbers never reach the limit.

**Tests.** TestExtremeFloatsCountByTheirTime in `internal/core/machine`.
