# suspect-4. `CANCEL` at a node said `not-applied` of a write that had committed behind `--tag`

**Found by** a model that tried suspected losses on real processes.

**How it showed.** The proxy said `UNKNOWN id`. The documented `CANCEL key id` at a node was wrong for 8 writes of 10.

**Cause.** The key is stored behind the tag, so at a node its name led to another group.

**Fix.** The proxy names the write `id{tag}`. `CANCEL` and `FATE` take that word at any server, as do `verdict cancel` and `verdict fate`, and go to the tag's group. An older server refuses it.
A mark inside the ID was rejected: a random ID could bear it, and another version of UUID would change the log. No node can tell that a bare ID was used behind a tag.

The packages [learn the tag](../495-what-a-package-learns-from-its-proxy.md), and name their writes so too.

**Cost.** Behind `--tag`, the word after `UNKNOWN` is no bare UUID.

**Test.** TestTheWordForAWriteInDoubtBehindATagLeadsToItsGroupAtANode.
