# types-2. `ZSCAN` missed members when its key was stored over

**Found by** a model that compared the data types with Valkey's. A `ZUNIONSTORE` or `RENAME` in the middle of a scan made it miss a quarter of the members.

**The cause.** The cursor is the hash of a row's key, which has the collection's ID in it. A store gives the key a new ID, and so a new order.

**The fix.** From level 12 the cursor has 25 bits of that ID, and a scan that meets another begins again. A scan may repeat members.
That alone would never end on a key that is stored over more often than a scan takes. So it then gives all members in one step, if they are at most 20,000 and 1 MiB. No store makes more members than that.

**Test.** TestAScanFindsEachMemberThoughItsKeyIsStoredOver.
