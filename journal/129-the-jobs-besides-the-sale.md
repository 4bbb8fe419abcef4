# 129. The jobs besides the sale

No job may be slower than at d6876b1. `results/callers/run.py` times each for about a second, through the Go client, ordinary connections and the proxy, and checks every reply.
Five nodes with two processors each, and the callers, shared four cores of a busy Xeon. d6876b1 has no proxy.

## What was slower, and why

At first nearly everything was: loading by up to a third, transactions by a quarter, and maps and values of 16 KiB by a tenth. The cores were idle for longer, so we guessed at the pace of the loops. That was wrong.

| Through ordinary connections, a second | Maps of 100 seats | Transactions | Reads of 16 KiB |
|---|---|---|---|
| d6876b1 | 9,035; 8,117 | 9,874; 9,669 | 18,189; 16,219 |
| New | 7,468; 6,952 | 7,841; 7,153 | 15,007; 15,540 |
| ...with no pace | 6,377; 7,693 | 7,614; 8,089 | 13,719; 14,508 |
| ...with a second loop after 0.25 ms of backlog, not 2 | 7,274; 7,185 | 8,029; 7,808 | 12,905; 13,506 |
| **...with the loops' own `epoll` set** | 8,700; 9,110 | 9,130; 9,914 | 20,350; 21,106 |

A node with two processors used Go's poller, which wakes a goroutine for each socket, and that wakes a loop. Only a node with one processor does so now.

The client shrank its read buffer after each large reply, and doubled it three times for the next. It now keeps up to 4 MiB while that was needed in the last second. Reads of 1 MiB went from about 890 a second to 1,200.

Letting a connection handle 64 KiB on its loop, not 16, showed no gain, and was taken back: TestLargeWorkWaitsForACoreAndSmallWorkDoesNot rightly holds that a command of 1,000 keys is large work. The four new rows above had it.

## Now

Operations a second; for `load`, `scan`, `backup` and `restore`, keys a second, of 100,000. `txn` holds four seats, by `TXN` or `MULTI`. `one` is a lone caller. Three rounds in turn.

| | d6876b1 | 83e0fd90 |
|---|---|---|
| backup | 50923; 44369; 50953 | 45207; 37313; 47115 |
| get-16k, client | 18051; 17683; 16836 | 20004; 21784; 17756 |
| get-16k, ordinary | 18203; 16640; 15903 | 19170; 20016; 15696 |
| get-16k, proxy |  | 18180; 18965; 15708 |
| get-1m, client | 874; 831; 793 | 1251; 1190; 1196 |
| get-1m, ordinary | 851; 801; 809 | 871; 840; 798 |
| get-1m, proxy |  | 692; 626; 654 |
| get-one, client | 4544; 4571; 3654 | 6622; 6084; 5821 |
| get-one, ordinary | 3830; 3539; 3339 | 5078; 5318; 4794 |
| get-one, proxy |  | 4985; 4702; 4130 |
| load, client | 119735; 57234; 101486 | 84380; 81614; 84373 |
| load, ordinary | 149855; 139498; 101151 | 122549; 117712; 104094 |
| load, proxy |  | 123968; 114258; 100904 |
| map, client | 7939; 7170; 7351 | 8916; 9411; 8963 |
| map, ordinary | 8225; 7733; 7133 | 8612; 8945; 8873 |
| map, proxy |  | 7438; 7794; 7478 |
| restore | 17123; 16686; 16620 | 17287; 17011; 16693 |
| scan, ordinary | 787774; 772465; 656960 | 769088; 781810; 754738 |
| scan, proxy |  | 771762; 783829; 725750 |
| set-16k, client | 4990; 4083; 4387 | 4868; 4157; 3949 |
| set-16k, ordinary | 5174; 3959; 4250 | 2747; 4462; 3977 |
| set-16k, proxy |  | 3629; 4042; 3674 |
| set-1m, client | 133; 114; 128 | 129; 126; 115 |
| set-1m, ordinary | 143; 126; 136 | 149; 132; 137 |
| set-1m, proxy |  | 153; 143; 138 |
| set-one, client | 1255; 1063; 901 | 795; 1026; 1048 |
| set-one, ordinary | 1163; 958; 658 | 892; 1113; 1047 |
| set-one, proxy |  | 690; 971; 933 |
| txn, client | 13135; 10709; 10298 | 11102; 11495; 8710 |
| txn, ordinary | 11206; 9464; 7851 | 8941; 9310; 8015 |
| txn, proxy |  | 7894; 7388; 6687 |

**Still slower:** loading, by 15 to 30%. Transactions and writes of 16 KiB are within the noise, but probably a few percent behind.
The proxy adds a hop and copies, which costs most for reads of 1 MiB and for transactions: a fifth against a node.

A new key costs about 17 µs more on five replicas, in no one place: the keys and their index of tags 2.6, applying and encoding effects 2.5, collection 0.9, the feed 0.7, and fresh memory 0.7.
Neither huge pages nor running without a pace changed it.

## The backup

It spent 40 ms on each group, nearly all of it idle. A follower makes the copy once it has applied an empty write. We guessed at its polling every 10 ms, but polling sooner changed nothing: 2.6 s.
In an idle group it hears of that commit only with the next heartbeat. A second empty write now brings the news. Three more rounds in turn, with that and the day's other changes:

| | d6876b1 | New |
|---|---|---|
| backup | 48656; 47881; 44778 | 175050; 155599; 184525 |
| load, client | 113936; 175921; 158495 | 131083; 104250; 97497 |
| load, ordinary | 151845; 210905; 161122 | 161882; 163308; 148313 |
| load, proxy |  | 170355; 174641; 149356 |
| restore | 18632; 17660; 17471 | 17543; 17729; 18040 |

So loading through the Go client is still up to 40% slower. Larger groups, and those that are being written to, gain less from the backup's change.

No test was changed.
