# 204. The final figures

## The problem

The page of figures had grown from five sittings and three builds, and the README showed the same load on a noisy host and on a quiet one. A reader could not tell which figure to believe.

So the runs were fixed beforehand: one sitting, 69a0d942 and 85e34205 in turn, three times each, with every run (`git show f7a66b02:results/current/in-turn.txt`) published whatever the host did. None was repeated.

## What that sitting cannot show

The host happened to be quiet. It withheld 5 core-seconds from the new build's three rounds, and 132 from the old one's, nearly all in two runs at 2.4M. Those two flatter the new build.
In an earlier sitting it had withheld 259 to 810 in each minute of that load. Then 69a0d942 served 1.91, 2.29 and 1.57M a second, and fd60c843 served 1.82, 1.46 and 1.35M. Servers and generator still need 22 of the 32 cores, so we expect such a host to defeat the new build too.

The old build's first `on-sale` left 384,901 requests unserved with nothing stolen. We did not look for the cause. Three runs of 5 s are too few to say that the new build never does so.

## The closed loop's bar

It asks for 2.0M a second and 175,000 a core-second, with 5M keys. With 60,000 in flight, the worst run had 3.25M and 192,000. With 20,000, which is how the release was measured, it had 2.24M and **165,000**.

## The second sitting

It ran 785d524c, which has [two further fixes](205-what-the-last-fresh-seeds-found.md), on another machine. Again nothing was repeated.

**A closed loop of 3.25M does not make 2.0M safe.** Offered for a minute with 5M keys, that had a write p99 of 1,475, 80 and 24 ms (`git show f7a66b02:results/current/five-million.txt`), and the first run failed 173,339 requests.
In the first, reads were as slow as writes and 44 core-seconds were stolen, which suggests the processors. In the second only writes were slow, which suggests the disk, as [193](193-a-short-log-after-a-bulk-load.md) feared for runs of a minute. Neither was traced.

**The bars of overload do not hold.** Of 32 surges (`git show f7a66b02:results/current/overload.txt`), 12 met them. Ten histories failed `prompt`, and three more runs had a last verdict at 448 to 482 ms.
[187](187-the-long-round-was-spent-unread.md) had studied 200 clients, and recorded no histories. But four clients with small values were the worst case here, with one run in eight. Recording takes the clients' time, and we do not know how much that adds.
No older build ran the surges in turn, so they show neither a gain nor a loss. The capacity that the script measures in 2 s was up to a third lower in the second pass, where twice as many runs met the bars.

Porcupine left one history undecided. A row shows only the first check that did not pass, and the histories were not kept. So that run says nothing of the checks after Porcupine, nor do the ten of those after `prompt`. The next run should use `--keep`.

The bars name d6876b1 as the other build for capacity. Its generator has no `--clients`, so 69a0d942 took its place.

**A busy neighbour costs nothing** in its probe (`git show f7a66b02:results/current/slow-node.txt`), three times of three. But 1.8M a second at a p99 of 22 ms means under 40,000 in flight, of 90,000 allowed. So the probe probably no longer fills the servers.

No test was changed.
