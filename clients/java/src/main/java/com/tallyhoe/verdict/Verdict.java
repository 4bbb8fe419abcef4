package com.tallyhoe.verdict;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;

/**
 * A client of `verdict proxy`, which all threads of a process may share. See docs/gateways.md.
 *
 * <p>Every call returns at once; to wait, use {@code join()}. Calls that overlap in time are pipelined, and are not ordered.
 * A wrong call fails with {@link RefusedException}, and a read that gets no answer with {@link UnavailableException}.
 * Cancelling a future does not stop its write. Futures are completed by a small pool of threads, so give slow stages an executor.
 */
public final class Verdict implements AutoCloseable {
    private final Attempts proxy;
    private final long blockMs;
    private final String id; // or null, if each write makes its own
    private final long since; // or 0

    /** The URL is redis://[user:password@]host:port, the same with rediss:// for TLS, or unix:///path. The timeout is five seconds. */
    public Verdict(String url) {
        this(url, Duration.ofSeconds(5));
    }

    /** A command is tried for the timeout, and its last attempt may take as long again. */
    public Verdict(String url, Duration timeout) {
        this(url, timeout, null);
    }

    /** With rediss://, tls replaces the JVM's default context. */
    public Verdict(String url, Duration timeout, SSLContext tls) {
        this(new Attempts(new Connections(new Endpoint(url, tls), timeout.toNanos()), timeout.toNanos()), null, 0);
        if (timeout.toNanos() <= 0) throw new IllegalArgumentException("the timeout must be above 0");
    }

    private Verdict(Attempts proxy, String id, long since) {
        this.proxy = proxy;
        this.blockMs = Command.ownPollMs(proxy.timeoutNanos());
        this.id = id;
        this.since = since;
    }

    /** Returns a request ID, which is a UUIDv7. Settle its write within the retention period, five minutes by default. */
    public static String newId() {
        var random = UUID.randomUUID();
        return new UUID(System.currentTimeMillis() << 16 | 0x7000 | random.getMostSignificantBits() & 0xfff, random.getLeastSignificantBits()).toString();
    }

    /** Returns a view of this client for one write whose ID you have stored: {@code v.withId(id).hold(...)}. A cart needs none. */
    public Verdict withId(String id) {
        return withId(id, 0);
    }

    /** The same, with the since of the write's first {@link Outcome.Unknown}. */
    public Verdict withId(String id, long since) {
        return new Verdict(proxy, Objects.requireNonNull(id), since);
    }

    /** Refuses new calls. Those that have begun go on to their outcomes, and then close their connections. */
    @Override
    public void close() {
        proxy.connections().close();
    }

    /** Makes any write, which takes effect at most once for its ID. A word is a string, a number, a byte[], or a collection of those. */
    public CompletableFuture<Outcome> write(Object... command) {
        return call(() -> proxy.write(new Command(command).resendable(), id, since, proxy.deadline()));
    }

    /** Makes the ID of a write to key void, unless that has committed. */
    public CompletableFuture<Outcome> cancel(String key, String id) {
        return cancel(key, id, 0);
    }

    /** The same, with the since of the write's first {@link Outcome.Unknown}. */
    public CompletableFuture<Outcome> cancel(String key, String id, long since) {
        return call(() -> proxy.cancel(key, id, since));
    }

    /** Makes any read. Its reply is null, a String, a Long or a List. */
    public CompletableFuture<Object> read(Object... command) {
        // The ID keeps a write, given by mistake, from being repeated.
        return call(() -> proxy.ask(new Command("ONCE", newId(), new Command(command)), proxy.deadline()));
    }

    /** Reads keys. Those of one tag are read at one instant. An absent one is null. */
    public CompletableFuture<List<String>> get(List<String> keys) {
        return ask(reply -> ((List<?>) reply).stream().map(String.class::cast).toList(), "MGET", keys);
    }

    /** Returns the time that a key has left: -1 if it does not expire, and -2 if it is absent. */
    public CompletableFuture<Long> ttlMs(String key) {
        return ask(Long.class::cast, "PTTL", key);
    }

    // The calls on seats send the commands that docs/gateways.md names, so that any language can resume an ID.

    /** Takes seats of one tag, if all are free. */
    public CompletableFuture<Outcome> hold(List<String> seats, String token, long ttlMs) {
        return write(holdOf(seats, token, ttlMs));
    }

    /**
     * Is hold for a crowded show. It reads first, and if a seat is taken it is NotApplied, with the reason "taken".
     * It takes no ID, since a write that is resumed could see its own hold. After Unknown, call hold with the outcome's ID.
     */
    public CompletableFuture<Outcome> tryHold(List<String> seats, String token, long ttlMs) {
        return call(() -> {
            if (id != null) throw new RefusedException("tryHold takes no ID: use hold");
            var hold = new Command(holdOf(seats, token, ttlMs));
            return proxy.ask(new Command("EXISTS", seats), proxy.deadline()).handle((taken, failure) -> {
                if (Attempts.cause(failure) instanceof UnavailableException) return unsent("not-ready");
                if (failure != null) return CompletableFuture.<Outcome>failedFuture(failure);
                return taken.equals(0L) ? proxy.write(hold, null, 0, proxy.deadline()) : unsent("taken");
            }).thenCompose(outcome -> outcome);
        });
    }

    /**
     * Takes so many adjacent free seats, in the first of the rows that has them. The result is their keys.
     * The row "A:1-24" is the keys from prefix + "A:1" to prefix + "A:24". The prefix has a whole {tag}.
     */
    public CompletableFuture<Outcome> holdBest(String prefix, List<String> rows, String token, int seats, long ttlMs) {
        return write("HOLDBEST", prefix, token, seats, "PX", ttlMs, rows);
    }

    /** Returns a bit for each seat of those rows, the highest of each byte first. It is 1 if the seat is taken. */
    public CompletableFuture<byte[]> seatMap(String prefix, List<String> rows) {
        return ask(Text::encode, "SEATMAP", prefix, rows);
    }

    /** Counts the free seats of those rows. */
    public CompletableFuture<Long> seatsLeft(String prefix, List<String> rows) {
        return ask(Long.class::cast, "SEATSLEFT", prefix, rows);
    }

    /** Gives seats of one tag a new time to live, if token holds them all. */
    public CompletableFuture<Outcome> extend(List<String> seats, String token, long ttlMs) {
        if (ttlMs <= 0) return failedFuture(new RefusedException("a time to live must be above 0")); // PEXPIRE would free them
        return write(ifHeld(seats, token, "PEXPIRE", ttlMs));
    }

    /** Gives seats of one tag the value sold for good, if token holds them all. */
    public CompletableFuture<Outcome> confirm(List<String> seats, String token, String sold) {
        return seats.size() == 1 ? write("SET", seats, sold, "IFEQ", token) : write(ifHeld(seats, token, "SET", sold));
    }

    /** Frees seats of one tag, if token holds them all. */
    public CompletableFuture<Outcome> release(List<String> seats, String token) {
        return seats.size() == 1 ? write("DELIFEQ", seats, token) : write(ifHeld(seats, token, "DEL"));
    }

    /** Creates a pool, or changes its limit. */
    public CompletableFuture<Outcome> setPoolLimit(String pool, long limit) {
        return write("POOLLIMIT", pool, limit);
    }

    /** Makes, resizes or extends a hold on a pool. */
    public CompletableFuture<Outcome> reserve(String pool, String token, long units, long ttlMs) {
        return write("RESERVE", pool, token, units, "PX", ttlMs);
    }

    /** Does the same, and creates the pool with that limit if it is absent. */
    public CompletableFuture<Outcome> reserve(String pool, String token, long units, long ttlMs, long limit) {
        return write("RESERVE", pool, token, units, "PX", ttlMs, "LIMIT", limit);
    }

    /** Sells the units that token holds. The result is their number. */
    public CompletableFuture<Outcome> claim(String pool, String token) {
        return write("CLAIM", pool, token);
    }

    /** Returns the units that token holds. The result is their number. */
    public CompletableFuture<Outcome> unreserve(String pool, String token) {
        return write("UNRESERVE", pool, token);
    }

    /** Takes back sold units. The result is how many. */
    public CompletableFuture<Outcome> refund(String pool, long units) {
        return write("REFUND", pool, units);
    }

    /** Reads a pool, which is null if it is absent. */
    public CompletableFuture<Pool> pool(String pool) {
        return ask(reply -> reply instanceof List<?> n ? new Pool((Long) n.get(0), (Long) n.get(1), (Long) n.get(2)) : null, "POOL", pool);
    }

    /** Returns the keys that begin with prefix, which has a whole {tag}. With the changes after its cursor, they give a true map. */
    public CompletableFuture<Page> listing(String prefix) {
        return call(() -> new Feed(proxy, blockMs, prefix).listing());
    }

    /** Returns the next changes to those keys, in order. It waits up to a second for one. */
    public CompletableFuture<Page> changes(String prefix, String cursor) {
        return call(() -> new Feed(proxy, blockMs, prefix).changes(cursor));
    }

    /**
     * Gives a map of those keys, at once and whenever it has updated it. It blocks, and waits out any outage.
     * An interrupt ends it with CancellationException, and close with RefusedException.
     */
    public Iterable<Map<String, String>> follow(String prefix) {
        return () -> new Follower(this, prefix);
    }

    /** Confirms a cart that has no data. */
    public CompletableFuture<CartState> confirmCart(String cart, List<String> seats, Map<String, ? extends Number> units) {
        return confirmCart(cart, seats, units, "");
    }

    /**
     * Sells seats and pools' units of any tags, all or none. cart is the token of their holds, and serves one purchase.
     * Any gateway may repeat the call at any time, and should after PENDING. data is the seller's own, of up to 16 KiB.
     */
    public CompletableFuture<CartState> confirmCart(String cart, List<String> seats, Map<String, ? extends Number> units, String data) {
        var items = new ArrayList<Object>();
        seats.forEach(seat -> Collections.addAll(items, seat, "seat"));
        units.forEach((pool, n) -> Collections.addAll(items, pool, n));
        return call(() -> new Carts(proxy, blockMs).begin(cart, new Command("CART", "CONFIRM", cart, "DATA", data, items)));
    }

    /** Frees all the seats and units of a sold cart, once. Repeat the call after PENDING. A void cart stays void. */
    public CompletableFuture<CartState> refundCart(String cart) {
        return call(() -> new Carts(proxy, blockMs).begin(cart, new Command("CART", "REFUND", cart)));
    }

    /** Waits for a cart's result, for up to the timeout. It changes nothing. */
    public CompletableFuture<CartState> waitCart(String cart) {
        return call(() -> new Carts(proxy, blockMs).await(cart, proxy.deadline()));
    }

    /** Returns the data with which a cart was confirmed, or null. */
    public CompletableFuture<String> cartData(String cart) {
        return ask(String.class::cast, "CART", "DATA", cart);
    }

    private <T> CompletableFuture<T> ask(Function<Object, T> convert, Object... command) {
        return call(() -> proxy.ask(new Command(command), proxy.deadline()).thenApply(convert));
    }

    /** Begins a call, and moves its completion away from the connection's thread. */
    private <T> CompletableFuture<T> call(Supplier<CompletableFuture<T>> begin) {
        if (proxy.connections().isClosed()) return failedFuture(new RefusedException("the client is closed"));
        try {
            return begin.get().whenCompleteAsync((result, failure) -> {}, Threads.CALLERS);
        } catch (RefusedException e) {
            return failedFuture(e);
        }
    }

    private static CompletableFuture<Outcome> unsent(String reason) {
        return completedFuture(new Outcome.NotApplied(newId(), reason));
    }

    private static List<Object> holdOf(List<String> seats, String token, long ttlMs) {
        var words = new ArrayList<Object>(seats.size() == 1 ? List.of("SET") : List.of("MSETEX", seats.size()));
        seats.forEach(seat -> Collections.addAll(words, seat, token));
        Collections.addAll(words, "NX", "PX", ttlMs);
        return words;
    }

    private static List<Object> ifHeld(List<String> seats, String token, String verb, Object... args) {
        var words = new ArrayList<Object>(List.of("TXN"));
        seats.forEach(seat -> Collections.addAll(words, "IF", seat, "EQ", token));
        words.add("THEN");
        for (String seat : seats) {
            Collections.addAll(words, verb, seat);
            Collections.addAll(words, args);
        }
        return words;
    }
}
