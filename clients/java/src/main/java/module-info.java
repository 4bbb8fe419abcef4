/** Seats, pools, carts and the feed of a Verdict cluster, through its proxy. See docs/gateways.md. */
module com.tallyhoe.verdict {
    exports com.tallyhoe.verdict;
}
