# cart10-1. Waits for a dead group's large carts hold up those of healthy groups

**How it showed.** At a proxy, 1,000 waits were for a sold cart of 10 parts, one of them in a group that had just died. A wait for another large cart then took 4 s, once. With small carts, or at a node, it took 0.01 s.

**Who found it.** A model that tested the mended carts, on real processes.

**Cause.** A look at a large cart keeps one of the server's 64 turns while it reads the marks, and those reads wait for the proxy's timeout.

**Open.** No fix was tried. Turns for each group would need a look to know its groups before it has a turn.

**Expected to fail:** TestWaitsForASilentGroupLeaveOtherLargeCartsATurn
