# input-4. One stray key made every repair of carts fail

**How it showed.** With a hash `{carts:12345}:order:98765`, `restore` and `repair-carts` ended with `WRONGTYPE`, and seats stayed locked.

**Who found it.** A model that tested bad input on real processes.

**Cause.** The scan took any number for a list of carts, and its first error ended the scans of all groups.

**Fix.** Only the 16 lists count, and a key of another type has no state. A cart whose repair meets such a key is named, and the others are still repaired.

**Cost.** None.

**Tests.** TestAStrayKeyFailsNoRepairOfCarts, and the model's script.
