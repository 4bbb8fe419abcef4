# 333. Java, asyncio, and replies that belong to another call

## The problem

A model that built a sale as a new user found Java in 15 of 34 public ticketing programs, and only a class to copy. Eight threads that shared it were told 66 times that they had won a sold seat.
Python had no asyncio, and made 2,300 holds a second. No package could notice a reply in the wrong place.

## Noticing a crossed reply

| Option | Why not, or why |
|---|---|
| The server repeats the ID in each verdict | Not built. It covers no read, adds 43 bytes to a verdict of about 45, and the released proxy lacks it. |
| An `ECHO` behind each command | Not built. It doubles the commands. |
| An `ECHO` behind each write to the socket | Chosen. It covers reads, needs nothing of the server, and under load costs one command in up to 256. |

The commands of one write and their mark are a *frame*. Replies are held until the mark has come, straight after as many replies as the frame has commands. Otherwise the connection is dropped, and the calls are sent again under their IDs.
That catches a reply that is lost, repeated or left over, which is how real clients go wrong. It would not catch a server that swaps two replies within a frame. The Go client's replies have numbers, and it needs no mark.

A reply now waits for the slowest of its frame, and not only for those before it. A frame has one group's commands, so they come at nearly the same time.

## Python

Each call is a generator that yields commands and pauses. Three small loops carry those out: one blocks, one is a batch that advances about a thousand calls in rounds, and one awaits.
So retries, IDs, carts and the feed are written once. A descriptor with three overloads gives each form its own types.

redis-py still opens connections, so its URLs and options for TLS work as before. The package then reads and writes the socket itself, through `_sock`, `_reader` and `_writer`. Those are private, and are tested with 4.3 and 7.4.
The option `WON` is now set on every connection, which removed the package's own table of which results have won.

## Java

Every call returns a future. A connection has a thread that writes and one that reads: a selector would need `SSLEngine`, at about twice the code. A client of 64 groups thus has up to 160 threads.
Callers' stages run in a pool of their own. On the reader's thread, a stage that joins another call would hang its connection.
In JDK 17 the two streams of a `SocketChannel` share a lock, so a Unix socket is wrapped. The tests build the jar with `javac` and `jar`. The `pom.xml` was run once, offline, with Debian's Maven and plugins.

## Speed

Three nodes with eight groups, the proxy and the client shared two cores of a busy machine. Holds of 40 sections, all of which won. Three runs, old and new in turn.

| Holds a second | Before | Now | Client's time for a hold |
|---|--:|--:|--:|
| Python, one thread | 659 to 752 | 571 to 774 | 156 to 231 µs |
| Python, 64 threads | 2,720 to 3,012 | 2,667 to 3,388 | 201 to 247 µs |
| Python, a batch of 50,000 | | 24,886 to 39,844 | 18 to 26 µs |
| asyncio, 64 tasks | | 9,858 to 15,926 | 28 to 44 µs |
| asyncio, 1,000 tasks | | 21,527 to 39,916 | 24 to 40 µs |
| asyncio, a batch of 50,000 | | 22,037 to 33,622 | 26 to 38 µs |
| Node, one caller | 519 to 797 | 540 to 723 | |
| Node, 64 callers | 6,545 to 9,634 | 6,614 to 9,908 | |
| Node, 1,000 callers | 9,588 to 14,909 | 14,383 to 22,247 | |
| Java, 1,000 futures, once warm | | 34,532 and 38,039 | |

Against 64 threads in the same round, a batch is 9 to 14 times as fast, and 1,000 tasks 8 to 14 times. With five nodes and 64 groups on those two cores, an earlier version's batch made 15,100 against 1,700.
The wrong guess was that threads were slow because of redis-py's parser. With the package's own they gain nothing: their time goes to system calls and to passing the interpreter's lock.
Node gains because a frame is one write. Reading a verdict's first five fields with one regular expression, and encoding words without redis-py, took a batch from 25 µs to 22, within the noise.

## Windows

The Go client reads its sockets with raw system calls, which Windows lacks. There it uses the plain `net.Conn`, as it does with any custom `Dial`. CI builds it for Windows. It has not been run there.
