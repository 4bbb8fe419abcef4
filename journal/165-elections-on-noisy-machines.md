# 165. Elections on noisy machines

## The problem

[Fifteen starved machines](137-five-fifteen-and-forty-five-machines.md) had 427 elections in 10 s with no fault. In [the third sale](136-the-sale-on-fifteen-machines.md), a lag of 45 ms deposed the hottest group's good leader.
`bench faults noisy` shows the first on one machine: 128 elections in 20 s.
