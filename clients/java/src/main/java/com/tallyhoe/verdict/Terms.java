package com.tallyhoe.verdict;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The latest term that each group is known to have had, for SINCE. */
final class Terms {
    private final Map<Integer, Long> groups = new ConcurrentHashMap<>(); // by slot, as LOCATE has said
    private final Map<Long, Long> terms = new ConcurrentHashMap<>(); // by group

    /** Returns that of a slot's group, or 0. */
    long of(int slot) {
        return terms.getOrDefault(groups.getOrDefault(slot, -1L), 0L);
    }

    void locate(int slot, long group, long term) {
        terms.merge(group, term, Math::max);
        groups.put(slot, group);
    }

    /** Takes the position of a write to a slot. */
    void note(int slot, Outcome.Position position) {
        terms.merge(position.group(), position.term(), Math::max);
        groups.computeIfPresent(slot, (same, group) -> group == position.group() ? group : null);
    }
}
