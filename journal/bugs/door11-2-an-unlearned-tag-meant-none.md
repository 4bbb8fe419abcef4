# door11-2. A package that had not reached its proxy gave a bare ID

**Found by** a model that tested the packages and adapters.

**How it showed.** A new client resumed a stored ID while its tagged proxy was down. At a node, `CANCEL` of the unknown outcome's ID called a committed write `not-applied`: 6 of 8 in Python, 4 of 4 in Node, 3 of 4 in Java.

**Cause.** The prefix began as the empty text, which also means that there is none.

**Fix.** Until `LOCATE` has told the prefix, an unknown outcome's ID ends in `{}`. No tag is empty, so servers refuse that word. The packages drop the ending, and ask their own proxy.
An exception in place of the outcome was rejected, since callers rely on an outcome. So was a further field, which no existing program would read.

**Cost.** Without a tag too, such an ID is no bare UUID, and a node refuses it. That includes an unknown `cancel` by a client that has not yet written. A package that is given it must use a proxy with the write's tag, as for any stored ID.

**Test.** TestAPackageThatDoesNotKnowTheTagGivesAnIDThatOnlyAPackageTakes.
