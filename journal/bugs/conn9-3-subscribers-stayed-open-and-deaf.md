# conn9-3. Subscribers stayed open and got nothing

**How it showed.** After a restart of all nodes but one, a proxy's subscriber got no message, and a new `SUBSCRIBE` there got no reply.

**Who found it.** A model that tested the lists, messages and packages, on real processes.

**Cause.** The replica lacked the messages at the listener's cursor, and a member that might have them was down. The listener waited for ever, and new subscriptions share its cursor.

**Fix.** After the 5 s that `CHANGES` allows for that, the messages count as lost. Their subscribers are closed, and the others begin.

**Cost.** A subscriber is closed even if that member would have come back later.

**Tests.** TestMessagesThatCannotBeFetchedHoldUpNoSubscriberForEver fails without the fix, and both of the model's scripts pass.
