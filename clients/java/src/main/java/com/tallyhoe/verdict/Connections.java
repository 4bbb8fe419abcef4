package com.tallyhoe.verdict;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A client's connections, each of which is opened when it is first needed, and again after it has ended. */
final class Connections {
    private final Endpoint endpoint;
    private final long timeoutNanos;
    private volatile Places places;
    private volatile boolean closed;

    // The object's lock guards these.
    private final Map<Integer, Connection> open = new HashMap<>(); // those below 0 are for commands that block
    private CompletableFuture<Object> topology;

    Connections(Endpoint endpoint, long timeoutNanos) {
        this.endpoint = endpoint;
        this.timeoutNanos = timeoutNanos;
    }

    boolean isClosed() {
        return closed;
    }

    synchronized void close() {
        closed = true;
        open.values().forEach(Connection::close);
    }

    /** Makes one attempt. Its result is the reply, or Lost. */
    CompletableFuture<Object> send(Command command) {
        long waitNanos = command.waitNanos(timeoutNanos);
        if (places != null) return sendAt(waitNanos > 0 ? Places.ALONE : places.of(command), command.pack(), waitNanos);
        return topology().thenCompose(reply -> {
            if (!(reply instanceof String text)) return CompletableFuture.completedFuture(reply);
            if (places == null) places = Places.of(text);
            return send(command);
        });
    }

    private synchronized CompletableFuture<Object> topology() {
        if (topology == null || topology.isDone()) topology = sendAt(0, new Command("TOPOLOGY").pack(), 0);
        return topology;
    }

    private synchronized CompletableFuture<Object> sendAt(int place, byte[] command, long waitNanos) {
        while (place <= Places.ALONE && open.containsKey(place) && !open.get(place).isIdle()) place--;
        CompletableFuture<Object> reply = open.containsKey(place) ? open.get(place).send(command, waitNanos) : null;
        if (reply != null) return reply;
        var connection = new Connection(endpoint, timeoutNanos);
        open.put(place, connection);
        reply = connection.send(command, waitNanos);
        if (closed) connection.close();
        return reply;
    }
}
