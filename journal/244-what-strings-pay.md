# 244. What strings pay for collections

The bar is that the sale's rate falls by at most 2%. [Entry 240](240-collections.md#what-it-costs) has the core's time on a busy machine. The whole sale has not been timed on a quiet one yet.
