package com.tallyhoe.verdict;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads the keys that have a prefix, and their changes. */
record Feed(Attempts proxy, long blockMs, String prefix) {
    CompletableFuture<Page> listing() {
        return listFrom("0", null, new ArrayList<>());
    }

    private CompletableFuture<Page> listFrom(String position, String cursor, List<Page.Change> keys) {
        String pattern = prefix.replaceAll("[\\\\*?\\[]", "\\\\$0") + "*";
        return proxy.ask(new Command("SCANV", position, "MATCH", pattern), proxy.deadline()).thenCompose(reply -> {
            var page = (List<?>) reply;
            for (Object element : (List<?>) page.get(2)) {
                var row = (List<?>) element;
                keys.add(new Page.Change("set", (String) row.get(0), (String) row.get(1), (Long) row.get(2)));
            }
            String firstCursor = cursor == null ? (String) page.get(1) : cursor;
            return page.get(0).equals("0") ? completedFuture(new Page(keys, firstCursor)) : listFrom((String) page.get(0), firstCursor, keys);
        });
    }

    CompletableFuture<Page> changes(String cursor) {
        return proxy.ask(new Command("CHANGES", prefix, cursor, "BLOCK", blockMs), proxy.deadline()).thenApply(reply -> {
            var page = (List<?>) reply;
            var changes = new ArrayList<Page.Change>();
            for (Object element : (List<?>) page.get(1)) {
                var row = (List<?>) element;
                var change = new Page.Change((String) row.get(0), (String) row.get(1), (String) row.get(2), (Long) row.get(3));
                if (change.key().startsWith(prefix)) changes.add(change);
            }
            return new Page(changes, (String) page.get(0));
        });
    }
}
