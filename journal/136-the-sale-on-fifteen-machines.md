# 136. The sale on fifteen machines

**The question.** Does the whole sale hold on separate machines: 2.4M operations a second, skewed, on 50M keys with TLS, past the retention, through a crash, a slow machine, a silent zone, a drain and a backup?
One machine of 32 cores cannot say. Five replicas of 20 GB do not fit in it, it has no links, and it cannot lose power. Fifteen servers of 8 cores are the least that give three zones and room to drain one.
A short run comes first, to size the stages and the generators, and to try the faults that the 320 will get.

**A second question, for five machines.** The median operation took 19 ms where the floor with the same bytes took 5.5. Which of the node's and the client's waits make up the rest?
And why does the return of two replicas stall their groups? Fifteen servers form three sets of five, so one set with a third of the load is the least that shows both. One machine shows neither: its packets cost a tenth as much.

**A third, for fifteen again, with 5M keys.** Have the changes to credit, suspicion and catching up ended the refusals in each fault? What does polling TLS gain?
