# X10. A node at another's address answered calls for it

**How it showed.** In a test, the map listed two dead nodes at the addresses of two that ran. `pending` took all four for present, and two nodes chose an incarnation as if they were a majority.
By the code, a `recover` or a `transfer` could have gone to the wrong replica too.

**Cause.** A call went to an address, and did not say which node it was for. Only the surveys checked who had answered.

**Fix.** A call to a listed node carries that node's ID in the preamble, as a lane does, and any other member refuses it. A node checks the same before it answers itself.

**Cost.** The preamble's field for the receiver is no longer always zero in a call. Its layout is the same.

**Tests.** TestANodeAtAnothersAddressDoesNotAnswerForIt.

**Checked** by a model that did not write the fix: the test fails with the fix taken out. Reading the code found nothing more.
