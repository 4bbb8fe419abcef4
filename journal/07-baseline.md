# The baseline

Commit `5ecd27c20fc24da094508c5d4bc2f13d0341b172`, tagged `baseline`, is the first on which a real cluster passed
all of the main job's tests. Nothing in it had been tuned. Later speed is measured against it.

`flash-sale` on a quiet 32-core virtual machine (AMD EPYC): five nodes, 64 groups, 2 million keys, request IDs kept
for 30 s, three runs of 12 s. About half of the writes won, and no answer was wrong.

    verdict local --dir D --retention 30s
    verdict bench --local D --keys 2000000 --duration 12s --rate 500000
    verdict bench --local D --keys 2000000 --duration 12s --rate 0 --in-flight 20000

| Load | Operations a second | Server cores | Per core-second | Write p99, ms | Read p99, ms |
|---|---|---|---|---|---|
| Fixed | 500,000 | 19.4, 20.1, 20.3 | 25,803, 24,888, 24,661 | 22.1, 19.7, 20.5 | 19.3, 18.6, 18.8 |
| 20,000 in flight | 781,409, 935,888, 807,205 | 17.8, 18.6, 18.1 | 43,852, 50,202, 44,632 | 153, 70.1, 165 | 92.7, 87.0, 109 |

The generator and client were those of commit `618a8c6`; the baseline's own ran out of breath first
([05](05-one-loop.md)).
