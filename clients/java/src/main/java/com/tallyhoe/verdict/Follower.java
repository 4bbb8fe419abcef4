package com.tallyhoe.verdict;

import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;

/** Keeps a map of the keys that have a prefix. */
final class Follower implements Iterator<Map<String, String>> {
    private final Verdict client;
    private final String prefix;
    private final Map<String, String> values = new TreeMap<>();
    private final Map<String, Long> listed = new HashMap<>();
    private String cursor; // null if it must list the keys

    Follower(Verdict client, String prefix) {
        this.client = client;
        this.prefix = prefix;
    }

    @Override
    public boolean hasNext() {
        return true;
    }

    @Override
    public Map<String, String> next() {
        while (true) {
            try {
                if (update()) return Collections.unmodifiableMap(values);
            } catch (ExecutionException e) {
                boolean passes = e.getCause() instanceof TrimmedException || e.getCause() instanceof UnavailableException;
                if (!passes) throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
                cursor = null;
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new CancellationException("interrupted");
            }
        }
    }

    private boolean update() throws ExecutionException, InterruptedException {
        boolean lists = cursor == null;
        Page page = (lists ? client.listing(prefix) : client.changes(prefix, cursor)).get();
        cursor = page.cursor();
        if (lists) {
            values.clear();
            listed.clear();
            page.changes().forEach(key -> listed.put(key.key(), key.version()));
        }
        for (Page.Change change : page.changes()) {
            if (change.version() < listed.getOrDefault(change.key(), 0L)) continue; // the listing's later pages are newer than its cursor
            if (change.kind().equals("set")) values.put(change.key(), change.value());
            else values.remove(change.key());
        }
        return lists || !page.changes().isEmpty();
    }
}
