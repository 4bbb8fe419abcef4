# 498. Where the time goes, before the work on speed

**The question,** written before the run: where does the time of the plan `sale` go at 626331d8, on 15 servers, beside the limits of those same machines? One machine has no links, and cannot supply the clients beside the nodes.
