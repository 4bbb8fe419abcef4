# 257. Homes on fifteen servers

**The question.** On five servers every node has every group, so one home serves all of a client's calls ([256](256-the-window-on-five-servers.md)). On fifteen, a node has a third of the groups.
Do homes still gain there with 470 clients, or do they harm? And how far is the brief's rate, whose clients one machine cannot supply beside the nodes? Short runs on 5 million keys answer that.

Fifteen servers of 8 cores in three zones, and 47 generators of 4 cores with ten clients each, with TLS. The new build is 4b0889f0. Hosts took 3 to 13% of the median server's time, and up to 38%. No answer was wrong. One sample was too thin for the check of linearizability by position.

| In turn | 1b9dac7c | Now | Now, without homes |
|---|---|---|---|
| Closed loop, 180,000 in flight, one run: thousands a second | 490 | 755 | 730 |
| …packets a second at the median server | 48,000 | 35,000 | 41,000 |
| Offered 2.4 million, with a kill, twice: thousands served | 598; 599 | **1,401; 1,349** | |
| …the slowest verdict, s | 5.2; 2.6 | **9.6; 9.7** | |
| …writes that ended as `Unknown` | 0; 0 | **81; 180** | |
| …sampled verdicts later than two timeouts | 1 | 1 | |

**The brief's rate is far off with 470 clients on these machines:** two fifths are refused. Servers used 3 of their 8 cores, and sent a third of what their links carry. They handled 30,000 to 55,000 packets a second in every run, which seems to be their tunnels' limit.
The same plan was nearly carried when it had few clients ([198](198-the-last-sale-on-fifteen.md)).

- **Homes do no harm here, and gain little.** A client needs several, so its packets stay small. Most of the gain over 1b9dac7c is the window's.
- **The closed loop is no measure of capacity.** The open loop served nearly twice as much, since calls that wait for the hottest group fill a closed one.
- **A window can collapse, and that is a bug.** After the kill, one client's window at the hottest group's leader stayed under ten for seconds, with rounds of 150 to 500 ms.
  Our guess, from the code and those logs: confirms are never refused, so they wait there for nearly their whole 10 s. One that is then sent is cancelled 400 ms before its end, which is less than a round. No single write was traced.
  What homes forward to that leader passes no window of its own there, which may be why the queue stayed.

Next: fewer packets for each call, a floor under a window whose node serves others, and a last moment that allows for the round. The cluster cost 49 core-hours. [The reports](../results/machines/homes.txt).
