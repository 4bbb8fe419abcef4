# gateway-9. Python's `close` made other threads' writes raise

**Who found it.** A model that tested the clients and the proxy.

**How it showed.** In 20 shutdowns, 120 holds raised `ValueError` or `AttributeError`, with no outcome and no ID. 116 had taken effect.

**Cause.** `close` disconnected connections that other threads were using.

**Fix.** It closes only [idle connections](seller-2-a-reply-went-to-the-next-caller.md). A call closes its own when it ends.

The test found a relative in Node. A `close` between two steps of a cart threw `Refused`, which promises that nothing changed, though seats were locked.
In Python, Node and Java, a refusal after a cart's first step now gives `pending`, as in Go. The guide's `finish_carts` loop logs a refusal and goes on.

**Cost.** `close` does not cut a Python call short.

**Test.** TestWritesInFlightAtCloseHaveOutcomes.
