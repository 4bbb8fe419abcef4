# carts-5. The Python package could not connect with RESP3

**Who found it.** A model that tested the fixes to carts and packages.

**How it showed.** With redis-py 7.4.0, no hiredis and `protocol=3`, the first call raised a `RedisError`. A redis-py whose default is RESP3 would fail with no options. No release had this bug.

**Cause.** The package's own parser derives from redis-py's for RESP2.

**Fix.** The package always asks for RESP2, whatever the default, the options or the URL say. That costs nothing, since its results are the same.

**Test.** TestThePythonPackageIgnoresTheChoiceOfProtocol.
