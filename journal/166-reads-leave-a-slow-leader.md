# 166. Reads leave a slow leader

## The problem

In [the third sale](136-the-sale-on-fifteen-machines.md), the hottest group stayed with a leader whose link was too narrow, and clients refused 5% of the sale.
They [spread a group's reads](111-the-read-path.md) only if it had over half of them. `bench faults hot-link` shows it on one machine.
