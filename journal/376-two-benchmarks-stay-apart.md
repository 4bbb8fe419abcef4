# 376. The benchmarks of faults and of fleets stay apart

## The problem

A review counted five harnesses and four ways to cut a network. It guessed that `faultbench` and `fleetbench`, as plans of one harness, would be 1,200 lines shorter.

## What they share

`faultbench` had 2,265 lines and `fleetbench` 826, without tests. Both already start their nodes with `local`, and make their sales with `verdict bench`.
A search for runs of four or more alike lines found only imports and checks of errors between the two.

| Job | `faultbench` | `fleetbench` | With one piece for both |
|---|---|---|---|
| Holding processes to cores | 55 lines | `local`'s | Written: 6 lines and two files fewer. **Kept.** |
| Reading elections from logs | 39 lines, for their times | 19, for their causes | Written: 5 lines more. Not kept. |
| Running a sale | 76 lines: from a namespace, and interrupted when the faults are over | 28: a fixed length | Argued: at most 28 fewer, less a second mode. |
| Starting and ending a trial | 87 lines | 58, with the list of names | Argued: at most 58 fewer, less each plan's own shape. |
| Waiting for steady leaders | asks every node for its map | asks once, so as not to disturb 1,000 nodes | They must differ. |
| Cutting a network | `netns` | It cuts none. | Nothing to merge. |

The rest is scenarios and their reports, which would only move. So a full merge could save under 100 lines of 3,091, and **we rejected it.**

## Ways to cut a network

These two benchmarks have one between them. The other three stay, each for something that `netns` cannot do:

- `chaos` uses proxies, which need no privileges and no Linux. They cannot replace `netns` either: behind a proxy, TCP never resends or backs off, and the benchmark times just that.
- `accept` uses nftables, because its nodes are on separate machines.
- The audit has its own, because its worth is its independence.
