# door11-3. At a tagged proxy of b01ab46a, an adapter names a bare ID

**Open.** **Found by** a model that tested the packages and adapters.

**How it showed.** redis-py's adapter lost the reply to a watched `EXEC`. At a node, `CANCEL` called 4 committed writes of 6 `not-applied`. ioredis's adapter learns the tag in the same way.

**Cause.** That release's `INFO` lacks `verdict_key_prefix`, as does today's without a tag. Its own `UNKNOWN` has a bare ID too ([suspect-4](suspect-4-a-cancel-missed-the-tags-group.md)).

**Considered, and not built.** Refusing every older server would stop adapters at untagged proxies and at nodes. Telling a tagged one by the text of a refusal of `SCANV` needs a further question in both adapters, and a test with that release.

**Expected to fail:** TestAnAdapterNamesNoBareIDAtAProxyThatHidesItsTag, in which a relay takes the field out of `INFO`.
