# core9-3. With `id-lead` lowered, the proxy said `unknown` with no cut, and the write ran later

**Found by** a model that tested the core under faults.

**How it showed.** With `id-lead 1s`, an ID that was 4 s ahead went to a frozen leader. Its client got `unknown`, and sold the seat. The leader woke, and the `DEL` ran.

**Cause.** The proxy asks about an ID that may be ahead before it sends its write. It took that to mean 30 s, whatever the setting.

**Fix.** It takes half of the setting in its map. The find's script then got `IDAHEAD` 4 times of 4.

**Cost.** With `id-lead 1s`, a write whose ID is over half a second ahead takes one more round trip.

**Test.** TestAnIDThatMayBeAheadIsAskedAboutFirst.
