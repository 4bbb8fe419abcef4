package com.tallyhoe.verdict;

import java.util.List;

/** Changes to keys, and the cursor from which {@link Verdict#changes} goes on. */
public record Page(List<Change> changes, String cursor) {
    /** kind is "set", "del" or "expired". value is null for a pool, and for a key that has gone. */
    public record Change(String kind, String key, String value, long version) {}
}
