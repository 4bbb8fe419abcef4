# record7. Four leads: a sold cart was called void, and an export went back in time

A model that checked 1b9dac7c's promises under faults left four suspicions that it had only read. Two were wrong answers.

## 1. A sold cart was called `void`. Reproduced, and fixed

A gateway stalls after opening a cart. Another sells it, and its shows are deleted, marks and all. The first then finds no holds and no marks, voids each part, and the closing step returned the caller's own result.

That step now says `void` only if the record does. Otherwise it says `pending`, as for any cart whose parts are missing. Returning the record's `sold` was rejected: a result is believed only if the parts bear it out.
TestAStalledGatewayDoesNotCallASoldCartVoid has the case with a record and without. Gateways of 1b9dac7c carry their own script, and keep the bug until they are upgraded.

## 2. `verdict changes` printed older values after a restart. Reproduced, and fixed

A listing's later pages are newer than its cursor. The command skips the changes that they outdate, but kept that list only in memory. After a clean stop just behind `listed`, a seat went from `sold` back to `held`, and then forward again.

| Option | |
|---|---|
| Save no cursor until the feed has passed the listing | A restart lists again, and loses the changes since the first listing, such as a sale and its refund. |
| Save only the highest listed version | It cannot tell an outdated change from one to a key of the first page. |
| **Save the list in the cursor file** | It has about one listed key in a thousand, and those that changed meanwhile. It is dropped at the first change that reaches past it. |

TestAnExportPrintsNoChangeThatIsOlderThanTheListing now has that restart too. After a crash, lines can still be repeated, as the manual says.

## 3. A deposed leader could dispute a healthy member's history. Ruled out by reading

`acknowledge` does call `turnsAway` before `acksOtherEntry`. But the acknowledgement in question names a committed entry of a *later* term. That lies above this leader's commit index, and is not of its term, nor older than its last commit. So none of `turnsAway`'s three conditions holds.
The simulator also fails any seed in which a history is disputed without a planted divergence.

## 4. A new leader could take the stopwatch from the old one. Not built

After a majority was paused for 2 s, holds lasted up to 1.8 s too long. The fault model allows that: a hold may last longer, never shorter. A deposed leader's stopwatch is one machine's word, and believing it would let one wrong clock end holds early.
