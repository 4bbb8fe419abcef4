# carts-4. With no loss, the repair brought back a deleted show's sales

**Who found it.** A model that tested the fixes to carts and packages.

**How it showed.** An old gateway finished carts beside new ones, and their show was deleted. `repair-carts` sold 1 to 6 of its seats again.

**Cause.** The old script locks a part without a note, so the deleted part looked lost. So could a part whose note had expired, if its cart had been pending for over a day.

**Fix.** Since [carts-1](carts-1-the-repair-refunded-twice.md) the repair sells no missing part. To spare the operator a false alarm too, the step that sells a part writes its note anew.

**Cost.** That step writes one more key. A cart that only old gateways finished can still be named after its show is deleted.

**Test.** TestARepairChangesNothingThatIsSettled.
