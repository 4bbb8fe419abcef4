# 274. What rounds cost now

A quiet 32-core machine, five nodes, runs of 3 s at 240,000 operations a second. Each row adds one change. Two runs each.

| | Server cores |
|---|--:|
| Before | 6.5; 6.5 |
| A batch and its copy in one call | 6.5; 5.8 |
| Larger copies | 5.4; 5.9 |
| [A follower's short path](270-a-followers-short-path.md) | 5.4; 5.3 |
| [One check for a node](272-one-check-for-a-node.md) | 5.4; 5.4 |
