# 257. Homes on fifteen servers

**The question.** On five servers every node has every group, so one home serves all of a client's calls ([256](256-the-window-on-five-servers.md)). On fifteen, a node has a third of the groups.
Do homes still gain there with 470 clients, or do they harm? And how far is the brief's rate, whose clients one machine cannot supply beside the nodes? Short runs on 5 million keys answer that.
