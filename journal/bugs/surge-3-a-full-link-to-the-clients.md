# surge-3. On a full link to the clients, writes ended as `Unknown`, and a backlog still grows

**Expected to fail:** TestAMildOverloadIsProvedThoughAnswersComeInSpells.

**Found by** a model that tested surges. 200 clients shared 20 Mbit/s, and 899 to 3,832 writes were `Unknown` with no fault. This shows the same:

    verdict bench faults surge=8s --capacity 4000 --clients 200 --client-link 20 --keys 4000 --node-cores 1

**Mended: `Unknown`.** Clients closed connections that TCP was still repairing, and now keep them ([501](../501-a-crowd-waits-its-turn.md); TestASilentConnectionThatTCPAcknowledgesIsKeptLonger). They also refuse sooner, and stop sending earlier before a deadline ([505](../505-the-smallest-repair.md)).
That command had 675 `Unknown`, and then none in four runs. The finder's script had none in three.

**Open: an overload of about a quarter is not proved.** In that script, calls wait 4 s by the end of a surge of 14 s, a few dozen reads time out, and latency is usual only 3 to 5 s after it.
A trace of the clients' judges gave these means for a period: 24 served, 27 offered, and 41 usually served, while the backlog grew. Answers come in spells, about twice a second at each node.
The usual rate passes over the gaps between them, as it must over a stall, and the offer of so long a period counts only in part. So the judge sees no excess.

| Tried | Usual again after, s | |
|---|---|---|
| Nothing | 3.5 | |
| A lost connection, or an answer after three timeouts, halves the window and ends its floor for a second | 0.5; 5.0; 5.0 | No steady gain. In the model, a long round then served 19% of capacity, where 25% is required |
| A backlog of over 1.2 s counts as evidence, even if the node has room | 3.0; 4.5 | The model then refused 1,704 calls below capacity |

Both are in [the patch](../patches/505-switches.patch). Smaller windows cannot do much: one request from each client to each node is already four times the link's buffer.
