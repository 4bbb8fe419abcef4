# G6. An old write was sent without `FAILFAST` beside its young attempt

**How it showed.** In a surge, a write that had waited out an election was sent to the new leader. One brief silence and an `open` later, it was sent again without `FAILFAST`. No node may refuse that copy, so its verdict came over two election timeouts after the new leader.

**Cause.** In an overload an attempt is to have two timeouts before a second is sent. They were counted from the start of the request.

**Fix.** They are counted from the attempt.

**Cost.** In an overload, an attempt that really is lost is sent again up to two timeouts later. Not measured.

**Tests.** TestInAnOverloadAnOldWriteIsNotSentTwiceAtOnceEither.

**Checked** by a model that did not write the fix: its test fails without it.
