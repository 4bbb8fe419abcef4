# 197. The hottest group behind a slow network

**The question.** On 320 machines, clients refused for minutes, and 889 verdicts came late ([182](182-the-sale-on-320-machines.md)). Does that group alone show both, on five servers with 96 clients whose rounds take 40 to 100 ms?
Does the mended client stop refusing there, and where does a late hold spend its time? One machine has no links for a failover's backlog to fill, and its 48 generators would share their cores with the nodes.
