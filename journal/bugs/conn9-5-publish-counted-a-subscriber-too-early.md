# conn9-5. `PUBLISH` counted a subscriber that did not get the message

**How it showed.** `PUBSUB NUMSUB` said 1 and `PUBLISH` replied 1, but the message never came, in about 80 tries of 100.

**Who found it.** A model that tested the lists, messages and packages, on real processes.

**Cause.** A subscription was counted from its command on, and gets messages only once it has begun in its group.

**Fix.** Only those that have begun are counted or listed.

**Cost.** A `PUBLISH` visits each subscription to count it.

**Tests.** TestOnlySubscriptionsThatHaveBegunAreCounted fails without the fix. The model's script loses none of 100.
TestPubSubKeepsToRoles used that count to see that a subscription waited for a stalled group, and that it had ended. It now asks the connection.
