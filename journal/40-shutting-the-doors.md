# 40. Shutting the doors

**Problem.** After a restart or a network fault, thousands of gateways reconnect to one node at once.
Whatever each costs competes with heartbeats that have 200 ms to spare. One design was built; the options
below were **argued, not measured**, since the machine was in use for other benchmarks.

**Secrets.** A password hash that is slow on purpose, at tens of milliseconds, would make 30,000 logins cost
many core-minutes, and hand strangers a lever. Caching good logins mends only the first. Slow hashes exist
for guessable passwords, so Verdict has none: it draws 130 random bits, and keeps their SHA-256.

**Handshakes** are then the cost that remains.

- *A semaphore around the handshake* is held while the client is silent, so a few idlers block everyone.
- *Accepting slowly* leaves the queue in the kernel, where it cannot be shed. Once the wait exceeds the
  clients' timeout, the node shakes hands only with those who have left, and their retries keep it so.
- *Chosen:* a rate limit taken after the client's hello has arrived and before any cryptography. Idlers cost
  no turn, and a wait longer than 1.5 s (the Go client gives up after 2 s) is refused at once.

`BenchmarkAuthStorm` in `e2e` counts the retries and elections that such a crowd causes. The rate of 1,000 a
second for each core is a guess until that has been run at full size.

**Peers.** Go's mutual TLS accepts any certificate of the authority. With a company's own authority that
would make every client a node, so both ends also demand `OU=verdict-node`. `--users` without TLS is refused,
because the peer port would offer anyone the recovery that the client port denies them.

**Left as it is.** Each call between nodes opens a connection, so the controller's surveys now cost a mutual
handshake for each node: by its intervals, about 140 a second for 320 nodes, and 860 while replicas move.
