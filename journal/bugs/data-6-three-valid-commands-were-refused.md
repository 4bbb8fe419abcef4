# data-6. Three valid commands were refused

**Found by** a model that tested data and transactions.

| How it showed | Cause | Fix |
|---|---|---|
| A transaction with a `SET` and a script without keys got `CROSSSLOT`. | Such a script was taken to be in slot 0. | It binds no slot. A transaction with no key at all still runs in slot 0. |
| `TXN THEN DEL pool SET pool closed` got `WRONGTYPE`. | Types were tested before any effect. | From level 10, a key of the wrong type is tested again at its own step. |
| A `TXN` with 1,024 conditions and 1,024 `RESERVE`s was too large. | A command could have 10,240 words, and that needs over 12,000. | The limit is 16,384, and the reference states it. |

**Cost.** A command's list of words may be 60% longer.

**Tests.** TestAScriptWithoutKeysGoesInAnyTransaction and TestATxnMayHaveTheMostConditionsAndTheLongestEffects in `internal/server/api`,
TestATxnMayDeleteAPoolAndThenSetItsKey in `internal/core/eval`, and TestATxnOfLevel9TestsTypesBeforeItsEffects in `internal/core/machine`.
