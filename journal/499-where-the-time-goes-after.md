# 499. Where the time goes, after the work on speed

**The questions,** written before the runs:

1. Does the whole sale of [498](498-where-the-time-goes-before.md) now hold on 15 servers, and what is the most that they carry with nothing refused?
2. What breaks on the brief's 320 servers? They have not run since [182](182-the-sale-on-320-machines.md), and only they have the hubs, the controller and 30,000 connections at full size.
