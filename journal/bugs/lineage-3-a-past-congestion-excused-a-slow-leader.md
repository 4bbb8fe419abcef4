# lineage-3. A congestion that was over excused the next slow leader

**Found by** a model that tested [the fix of history-6](history-6-a-burst-on-narrow-links.md), which caused it.

**How it showed.** The links of two leaders were congested in turn, 2 s apart. The second stayed in office, and mostly served 11 to 53 writes in 6 s. After a rest of 16 s, about 100 were served.

**Cause.** A node's memory of a congestion only faded, for up to 13 s. Meanwhile it demoted nobody for a link.

**Fix.** It is forgotten once all links have been quick for a second. To forget it at once was not tried, since the queues of a burst empty for moments. The finder's script then had 82 to 106 writes, in five rounds.

**Cost.** A burst with a pause of over a second must show its queue again.

**Test.** TestACongestionThatIsOverExcusesNoSlowNode fails without the fix.
