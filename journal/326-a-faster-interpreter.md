# 326. A faster interpreter, with the same steps

**Problem.** The interpreter allocated every number, every list of arguments and results, and every frame. It took 7 to 11 times as long as Valkey's for loops and calls ([252](252-why-a-long-script-is-slow.md)).
Its replies, steps and memory belong to the log's format, so none of them may change.

| Option | |
|---|---|
| A struct for values, with the number inside (argued) | It rewrites all 2,500 lines of the libraries, each a chance to change a message or a cost. |
| Bytecode (argued) | The same, for the compiler. |
| **Keep `any`, but point it into a chunk of numbers; and a stack for lists** | Chosen. The libraries' type switches stay as they are. |

`BenchmarkUsual`, in µs, with allocations after the slash. One run each on a busy machine, so the times are good to about a third.

| | Before | Stack, chunks, operands read in place, small tables searched | And the memory kept between runs | Valkey 9.1, a whole call |
|---|--:|--:|--:|--:|
| A release | 1.9 / 22 | 2.1 / 21 | 1.4 / 13 | |
| A loop of 20,000 | 1,790 / 40,013 | 680 / 96 | 440 / 9 | 150 |
| `fib(17)` | 1,880 / 27,446 | 640 / 60 | 480 / 12 | 190 |
| 3,000 small tables | 4,320 / 35,608 | 2,600 / 6,057 | 1,780 / 6,024 | 600 |
| 2,000 seats | 1,540 / 17,388 | 1,130 / 8,923 | 1,170 / 8,889 | 1,350 |

The four changes of the middle column were not timed apart. I had guessed that fresh chunks would be nearly free, since they hold no pointers. They were a third of the loop's time.

**What is left.** A turn of the loop takes 22 to 36 ns, and no line stands out. It has two indirect calls, two boxes, and two additions to the steps, each through memory.
Reading constants without a call, and the budget through one pointer fewer, gained nothing in three runs, and was dropped.
Valkey counts nothing. Its time would need bytecode with unboxed registers.

## The proof

`TestRandomProgramsKeepTheirRepliesAndCosts` writes programs with closures, varargs, metatables, errors and commands, under the rules of both levels. Each runs in full, and is then stopped at a random step and at a random byte of memory.
The digest covers every reply, command, step count and byte count. It was recorded with the old interpreter, before any change.
CI runs 1,000 programs. With `-programs 200000`, the old and the new both gave `2f1059f3a08399533293ee29d9727c11`.

The core's test of imports now lets package `lua` use `sync.Pool`.
