# 114. Five machines, with credit and the new node

**The question.** One machine has no links, and its nodes never lose their processors to other tenants one at a time. d6876b1 looked sound there, and served a third to a half of 2cad112's rate on five noisy machines.
Do credit, logged effects and the new node keep their gains across real links and noisy hosts, and is a failover at 700,000 a second still free of refusals? Five servers and three generators of 8 cores are the least that can say.
