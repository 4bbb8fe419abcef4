# 204. The final figures

## The problem

The page of figures had grown from five sittings and three builds, and the README showed the same load on a noisy host and on a quiet one. A reader could not tell which figure to believe.

So the runs were fixed beforehand: one sitting, 69a0d942 and 85e34205 in turn, three times each, with [every run](../results/current/in-turn.txt) published whatever the host did. None was repeated.

## What that sitting cannot show

The host happened to be quiet. It withheld 12 core-seconds from the new build's three rounds, and 138 from the old one's, nearly all in two runs at 2.4M. Those two flatter the new build.
In an earlier sitting it had withheld 259 to 810 in each minute of that load. Then 69a0d942 served 1.91, 2.29 and 1.57M a second, and fd60c843 served 1.82, 1.46 and 1.35M. Servers and generator still need 22 of the 32 cores, so we expect such a host to defeat the new build too.

The old build's first `on-sale` left 384,901 requests unserved with nothing stolen. We did not look for the cause. Three runs of 5 s are too few to say that the new build never does so.

## The closed loop's bar

It asks for 2.0M a second and 175,000 a core-second, with 5M keys. With 60,000 in flight, the worst run had 3.25M and 192,000. With 20,000, which is how the release was measured, it had 2.24M and **165,000**.
