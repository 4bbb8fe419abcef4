package com.tallyhoe.verdict;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The latest term that each group is known to have had, for SINCE. */
final class Terms {
    private static final String UNLEARNED = "{}"; // ends an ID in place of a prefix that is not known; servers refuse such a word

    private final Map<Integer, Long> groups = new ConcurrentHashMap<>(); // by slot, as LOCATE has said
    private final Map<Long, Long> terms = new ConcurrentHashMap<>(); // by group
    private volatile String prefix = UNLEARNED; // of the keys, behind proxy --tag

    /** Returns that of a slot's group, or 0. */
    long of(int slot) {
        return terms.getOrDefault(groups.getOrDefault(slot, -1L), 0L);
    }

    /** Takes the reply to LOCATE key PREFIX. */
    void locate(int slot, List<?> reply) {
        prefix = (String) reply.get(4);
        terms.merge((Long) reply.get(0), (Long) reply.get(1), Math::max);
        groups.put(slot, (Long) reply.get(0));
    }

    /** Returns an ID with the prefix, which leads CANCEL to its write's group at any server. */
    String withPrefix(String id) {
        return id.contains("{") ? id : id + prefix;
    }

    /** Returns an ID, or null, as the client's own proxy takes it. */
    static String forProxy(String id) {
        return id != null && id.endsWith(UNLEARNED) ? id.substring(0, id.length() - UNLEARNED.length()) : id;
    }

    /** Takes the position of a write to a slot. */
    void note(int slot, Outcome.Position position) {
        terms.merge(position.group(), position.term(), Math::max);
        groups.computeIfPresent(slot, (same, group) -> group == position.group() ? group : null);
    }
}
