# 60. Faults below TCP

## The problem

We wanted one command to say what buyers feel when a machine is lost, slow or catching up, at half of capacity. The tools that we had could
not. `compare` left a cut node's clients connected, looked only at writes, and had no slow faults. `chaos` sends every byte through a proxy,
which is right for finding wrong answers and wrong for measuring time. The kernel at hand has no netem.

## The network

| Option | For | Against |
|---|---|---|
| The proxies of `chaos` | They exist, and need no privileges. | Every byte takes two more hops, also with no fault. The proxy's kernel acknowledges what a "cut" link holds, so TCP never backs off, and all is delivered the moment it heals. It cannot lose a packet. |
| Namespaces, with nftables and an outside delay program | Real TCP. | More to install. The delay program stays in the path, and works on packets of 1,500 bytes. |
| Namespaces, with routing rules and a TUN device of our own | Real TCP. Only iproute2. A link leaves the kernel only while it has delay or loss. | Linux only; root or user namespaces. About 400 lines. |

We chose the third for `verdict bench faults`. The first two were judged by argument, not measured. On a busy machine, four connections moved
8,800 MB/s over a plain link and 1,100 MB/s over one with 10 ms of delay, where the device passes packets of up to 64 KiB whole. With 80 ms they moved
99 MB/s in their first two seconds, which we put down to TCP's slow start and window. The addresses are in 127.77.0.0/16, so nodes need no `--insecure`.

`chaos` keeps its proxies, since it must run anywhere. Its loss is therefore a model: 5% of reads are late by a retransmission.

## The disk and the CPU

A cgroup can throttle both, but needs root, differs between its two versions, and may slow the other nodes through the file system's shared
journal (argued, not tried). Instead a seccomp filter hands each `fsync` to the measuring process, which lets it go on after a delay. That slows
syncs but not bandwidth, so it does not show a snapshot competing with the log. The CPU is throttled with SIGSTOP and SIGCONT, over Linux's own period of 100 ms.

## What "usual" is

It is the time before the first fault. The calm between faults would give more samples, but a node that is still catching up would raise it, and
so loosen the target. The price is that the slowest operation of twenty faults is held against that of a few seconds. `--usual` lengthens them.

The generator is `verdict bench`, in a process of its own. So a binary can be measured with its own Go client, and one analysis serves one machine and several.

## Does it see what was seen by hand?

At 20,000 operations a second, before any change to how nodes judge each other: a freeze or a cut cost 210 to 300 ms (by hand, 240 to 330). 80 ms of
delay raised the p99 to 200 to 270 ms (170 to 410). Seat maps under a slow leader reached a p99 of 3.3 s (4.4). A node that was cut off held a write for 515 ms (510).
