# 196. Forty-five machines again

**The question.** Does capacity grow from 5 servers to 15 and to 45, at 80% of linear or more, and do 45 serve 1M writes and 10M reads a second?
And what do five serve of `flash-sale` at a p99 of 50 ms, beside d6876b1 and beside what their links carry? One machine has no links, and its nodes share their cores.
