# 114. Five machines, with credit and the new node

**The question.** One machine has no links, and its nodes never lose their processors to other tenants one at a time. d6876b1 looked sound there, and served a third to a half of 2cad112's rate on five noisy machines.
Do credit, logged effects and the new node keep their gains across real links and noisy hosts, and is a failover at 700,000 a second still free of refusals? Five servers and three generators of 8 cores are the least that can say.

## The runs

d6876b1 against 6b01d796, in turn, with `flash-sale` and 2 million keys. The links are tunnels that use the machines' own cores. It cost 11 core-hours. No answer was wrong, and the recorded run's history of 8.4 million operations passed `verdict check`, `prompt` included.

| | d6876b1 | 6b01d796 |
|---|---|---|
| Closed loop of 90,000: millions a second | 0.78, 1.02, 1.15 | **1.42, 1.94, 1.76** |
| …p99, ms | 1,294, 1,114, 1,016 | 522, 245, 289 |
| …slowest, ms | 3,396, 3,280, 2,777 | 981, 566, 1,245 |
| …the most time that a host took from one server | 32, 27, 24% | 32, 15, 29% |
| …elections with no fault | 0, 0, 0 | **7**, 0, 0 |
| 2.0M offered from idle (one run) | not run | 1.90M served; 2.2 million refused; slowest 608 ms |
| 700,000 offered; a freeze, a kill, a freeze, a kill (one run each): refused | 1,309,795 | **71,468** |
| …p99; slowest, ms | never; 390 | 85; 515 |
| …elections that no fault explains | 0 | **40** |

## What they say

- The gains hold across links, but the rate is still below 2cad112's 2.02 to 2.16M on other such hosts, which was not run again. The bar of 3.5M is far off. In the 2.0M run servers used 2 to 4 of their 8 cores, and were 40 to 66% busy with the tunnels.
- Refusals are not gone. Nearly all came in two spells in which a host took 43 to 64% of one machine's time.
- That node, s0, was deposed for being slow at 20.5 s, as intended. But from 25 s the balancer gave it 23 of the 64 groups, though its share is 13, and its host was soon worse than before. **The balancer does not know that a node is weak once it leads nothing.** That is the next thing to mend for a noisy fleet.
