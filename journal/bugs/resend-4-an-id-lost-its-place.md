# resend-4. An ID that was left open twice lost its place

**Found by** a model that reviewed [the rule of open IDs](../275-the-order-of-a-resent-pipeline.md), by reading. No release had that rule.

Two writes with `ONCE` on one slot were left open, and were sent again on the same connection. The outage lasted through the first, and ended before the second.
The second then committed while the first was still open. A third copy of the pipeline ran the first last, with no error.

**Cause.** A resent write cancels only the IDs that stand before its own. An ID that was left open again, or whose cancellation failed, went to the end of that list.

**Fix.** Each ID keeps the turn in which its first copy was read, and the list is in that order.

**Test.** TestAnIDThatIsLeftOpenTwiceKeepsItsPlace.
