# 182. The sale on 320 machines

**The question.** Does the customer's whole sale hold on the customer's fleet: 320 servers with one replica each, 30,000 connections, 50M keys and 2.4M operations a second, past the retention?
At the peak, leaders die with 20,000 holds pending, leaders are cut off with readers attached, and all 64 groups move a replica at once.
[Twenty servers](168-rehearsing-the-fleet.md) showed the hottest groups. They could not show the hubs, the controller and the clients at full size, or whether one group's failure disturbs the other 63.
