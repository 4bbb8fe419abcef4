# 335. The outbox behind ten million writes

In 1b9dac7c, 800,000 holds of other shows pushed 18 of 20 refunded sales out of the feed while its reader was stopped. The outbox was to outlast ten million, and had been tested only with kills.

    go test ./e2e -run TestCartsStayWholeWhileLeadersAreKilled -cart-kills 10 -cart-flood 10000000 -v -timeout 20m

The three workers are away during the flood, while carts go on being sold. All six nodes are then killed and restarted, and only then do the workers return. Nine leaders are killed before and after.

One run, on two cores, took 322 s, with 10,003,999 other writes. Of 30,290 carts, 24,319 ended sold, 2,942 refunded and 2,971 void, and 58 never began. The workers got every result, and none that was wrong.
CI runs the test without the flood.
