# 137. Five, fifteen and forty-five machines

**The question.** Does capacity grow with the machines, at 80% of linear or more? And on five, is today's build better than d6876b1 and 7ce2934a, at capacity and through four faults?
On one machine all nodes share 32 cores, so adding nodes adds nothing. Three sets of five run side by side, each with the builds in another order, and then serve as the fifteen. The other thirty are held only for their own runs.
