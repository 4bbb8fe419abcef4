# packages-4. With ioredis's `stringNumbers`, every hold won

**Who found it.** A model that tested the clients and the proxy suspected it, and a model that tested the client packages showed it.

**How it showed.** Three buyers each won one seat. With `keyPrefix`, `get` called a seat free that the same client had just held.

**Cause.** The Node package passed on all options. `"0"` is not 0, and ioredis prefixes the keys of `MGET`, but not those inside `REQ`.

**Fix.** The package turns both options off. Refusing them would stop programs that share their options with other ioredis clients. **Cost:** numbers stay exact only up to 2⁵³.

**Test.** TestOptionsOfIoredisDoNotChangeAVerdict.
