import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** A client of `verdict proxy`, which threads may share. It follows the Python package, which docs/gateways.md describes. */
final class Verdict {
    sealed interface Outcome {}

    /** The write is durable. If its result is an ErrorReply, it changed nothing. won says that its conditions held; for a counter, use the result. */
    record Committed(String id, Object result, boolean won) implements Outcome {}

    /** No attempt so far has taken effect, or ever will. */
    record NotApplied(String id, String reason) implements Outcome {}

    /** The write may have taken effect, or may yet. Send it again with this ID, or cancel it. */
    record Unknown(String id, String reason) implements Outcome {}

    /** A read got no answer in time. */
    @SuppressWarnings("serial")
    static final class Unavailable extends Exception {
        Unavailable(Object problem) {
            super(problem.toString());
        }
    }

    private final URI proxy;
    private final Deque<Connection> idle = new ConcurrentLinkedDeque<>();
    private final int timeoutMs;

    Verdict(URI proxy, int timeoutMs) {
        this.proxy = proxy;
        this.timeoutMs = timeoutMs;
    }

    /** Returns a request ID, which is a UUIDv7. */
    static String newId() {
        long now = System.currentTimeMillis();
        return "%08x-%04x-7%s".formatted(now >> 16, now & 0xffff, UUID.randomUUID().toString().substring(15));
    }

    /** Makes any write, which takes effect at most once for its ID. */
    Outcome write(String id, List<?> command) {
        return settle(id, join(List.of("REQ", id), resendable(command)));
    }

    /** Drops FAILFAST, with which a resend could be called not applied though an earlier attempt has committed. */
    private static List<?> resendable(List<?> write) {
        String option = write.size() < 2 ? "" : write.get(0).toString();
        if (option.equalsIgnoreCase("SINCE")) return join(write.subList(0, 2), resendable(write.subList(2, write.size())));
        return option.equalsIgnoreCase("FAILFAST") ? resendable(write.subList(1, write.size())) : write;
    }

    /** Makes the ID of a write to key void, unless that has committed. */
    Outcome cancel(String key, String id) {
        return settle(id, List.of("CANCEL", key, id));
    }

    Outcome hold(String id, List<String> seats, String token, long ttlMs) {
        if (seats.size() == 1) return write(id, List.of("SET", seats.get(0), token, "NX", "PX", ttlMs));
        var command = new ArrayList<Object>(List.of("MSETEX", seats.size()));
        for (String seat : seats) Collections.addAll(command, seat, token);
        return write(id, join(command, List.of("NX", "PX", ttlMs)));
    }

    /** Is hold for a crowded show. It reads first, so it makes its own ID: a write that is resumed could see its own hold. */
    Outcome tryHold(List<String> seats, String token, long ttlMs) {
        try {
            if ((Long) ask(join(List.of("EXISTS"), seats)) > 0) return new NotApplied(newId(), "taken");
        } catch (Unavailable e) {
            return new NotApplied(newId(), "not-ready");
        }
        return hold(newId(), seats, token, ttlMs);
    }

    /** Takes so many adjacent free seats, in the first of the rows, such as "A:1-24", that has them. The result is their keys. */
    Outcome holdBest(String id, String prefix, List<String> rows, String token, int seats, long ttlMs) {
        return write(id, join(List.of("HOLDBEST", prefix, token, seats, "PX", ttlMs), rows));
    }

    /** Returns a bit for each seat of the rows, the highest of each byte first. It is 1 if the seat is taken. */
    byte[] seatMap(String prefix, List<String> rows) throws Unavailable {
        return Connection.encode((String) ask(join(List.of("SEATMAP", prefix), rows)));
    }

    Outcome extend(String id, String seat, String token, long ttlMs) {
        if (ttlMs <= 0) throw new IllegalArgumentException("a time to live must be above 0"); // PEXPIRE would free the seat
        return write(id, List.of("TXN", "IF", seat, "EQ", token, "THEN", "PEXPIRE", seat, ttlMs));
    }

    Outcome confirm(String id, String seat, String token, String sold) {
        return write(id, List.of("SET", seat, sold, "IFEQ", token));
    }

    Outcome release(String id, String seat, String token) {
        return write(id, List.of("DELIFEQ", seat, token));
    }

    /** Holds units of a pool, which it creates with that limit if it is absent. */
    Outcome reserve(String id, String pool, String token, long units, long ttlMs, long limit) {
        return write(id, List.of("RESERVE", pool, token, units, "PX", ttlMs, "LIMIT", limit));
    }

    /** Sells all that is named, or none. Returns "sold", "void", "refunded" or, if it should be called again, "pending". */
    String confirmCart(String cart, List<String> seats, Map<String, Long> units) {
        var command = new ArrayList<Object>(List.of("CART", "CONFIRM", cart));
        for (String seat : seats) Collections.addAll(command, seat, "seat");
        units.forEach((pool, n) -> Collections.addAll(command, pool, n));
        return runCart(cart, command);
    }

    /** Frees all the seats and units of a sold cart, once. Its results are those of confirmCart. */
    String refundCart(String cart) {
        return runCart(cart, List.of("CART", "REFUND", cart));
    }

    /** Shows a map of the keys that begin with prefix, whenever it may have changed. It never returns. */
    void follow(String prefix, Consumer<Map<String, String>> show) {
        while (true) {
            var values = new TreeMap<String, String>();
            var listed = new TreeMap<String, Long>();
            try {
                for (Object cursor = list(prefix, values, listed); ; ) {
                    show.accept(values);
                    var page = (List<?>) ask(List.of("CHANGES", prefix, cursor, "BLOCK", Math.min(1000, timeoutMs / 2)));
                    cursor = page.get(0);
                    for (List<?> change : rows(page.get(1))) {
                        String key = (String) change.get(1);
                        if ((Long) change.get(3) < listed.getOrDefault(key, 0L)) continue; // the listing's later pages are newer than its cursor
                        if (change.get(0).equals("set") && key.startsWith(prefix)) values.put(key, (String) change.get(2));
                        else values.remove(key);
                    }
                }
            } catch (Unavailable e) {
                continue; // list again
            }
        }
    }

    /** Sends a command that is safe to repeat, such as a read. Throws IllegalArgumentException if it is wrong or not allowed. */
    Object ask(List<?> command) throws Unavailable {
        long deadline = System.nanoTime() + timeoutMs * 1_000_000L;
        boolean wantsVerdict = List.of("REQ", "CANCEL").contains(command.get(0));
        for (boolean first = true; ; first = false) {
            Object reply;
            try {
                reply = send(command);
                if (!(reply instanceof Connection.ErrorReply error)) {
                    if (!wantsVerdict || settles((List<?>) reply)) return reply;
                } else if (!isError(reply, "NOTREADY", "REFUSED") && (wantsVerdict || !isError(reply, "OOM"))) {
                    // An error speaks only for its own attempt, and EXPIRED not even for that.
                    if (first && !isError(reply, "EXPIRED", "TRIMMED")) throw new IllegalArgumentException(error.text());
                    throw new Unavailable(error.text());
                }
            } catch (IOException e) {
                reply = e;
            }
            if (System.nanoTime() - deadline >= 0) throw new Unavailable(reply);
            LockSupport.parkNanos((long) (Math.random() * 100e6));
        }
    }

    /** A connection belongs to one call at a time, or that could read another's reply. */
    private Object send(List<?> command) throws IOException {
        Connection connection = idle.poll();
        if (connection == null) connection = new Connection(proxy, timeoutMs);
        try {
            Object ready = command.get(0).equals("CANCEL") ? connection.send(List.of("CLIENT", "SETINFO", "WON", "yes")) : "OK"; // the result alone may not tell who won
            return ready.equals("OK") ? connection.send(command) : ready;
        } finally {
            idle.push(connection);
        }
    }

    private Outcome settle(String id, List<?> command) {
        try {
            var verdict = (List<?>) ask(command);
            if (!verdict.get(0).equals("committed")) return new NotApplied(id, (String) verdict.get(1));
            if (verdict.size() > 6) return new Committed(id, verdict.get(5), verdict.get(6).equals(1L));
            return new Committed(id, verdict.get(5), won(command.subList(2, command.size()), verdict.get(5)));
        } catch (Unavailable e) {
            return new Unknown(id, e.getMessage());
        }
    }

    private String runCart(String cart, List<?> command) {
        long deadline = System.nanoTime() + timeoutMs * 1_000_000L;
        if (!(write(newId(), command) instanceof Committed done)) return "pending";
        if (isError(done.result(), "BADCART")) throw new IllegalArgumentException(done.result().toString());
        if (done.result() instanceof Connection.ErrorReply) return "pending";
        try {
            while (true) {
                var state = (String) ask(List.of("CART", "WAIT", cart, Math.min(1000, timeoutMs / 2)));
                if (!state.equals("pending") || System.nanoTime() - deadline >= 0) return state;
            }
        } catch (Unavailable | IllegalArgumentException e) {
            return "pending"; // the write has taken effect
        }
    }

    /** Adds the keys that begin with prefix to values and versions, and returns the cursor of the feed. */
    private Object list(String prefix, Map<String, String> values, Map<String, Long> versions) throws Unavailable {
        Object position = "0", cursor = null;
        do {
            var page = (List<?>) ask(List.of("SCANV", position, "MATCH", prefix.replaceAll("[\\\\*?\\[]", "\\\\$0") + "*"));
            position = page.get(0);
            if (cursor == null) cursor = page.get(1);
            for (List<?> row : rows(page.get(2))) {
                values.put((String) row.get(0), (String) row.get(1));
                versions.put((String) row.get(0), (Long) row.get(2));
            }
        } while (!position.equals("0"));
        return cursor;
    }

    /** Most writes say null or 0 if their condition did not hold, but a few give the old value. */
    private static boolean won(List<?> write, Object result) {
        if (result instanceof Connection.ErrorReply) return false;
        var words = write.stream().map(word -> word.toString().toUpperCase(Locale.ROOT)).toList();
        if (words.get(0).equals("SINCE")) return won(write.subList(2, write.size()), result);
        if (words.get(0).equals("INCREX")) return !((List<?>) result).get(1).toString().equals("0");
        boolean held = true, givesOld = words.get(0).equals("GETSET");
        for (int i = 3; words.get(0).equals("SET") && i < words.size(); i++) {
            switch (words.get(i)) {
                case "GET" -> givesOld = true;
                case "NX" -> held = result == null;
                case "XX" -> held = result != null;
                case "IFEQ" -> held = write.get(++i).toString().equals(result);
                case "IFNE" -> held = !write.get(++i).toString().equals(result);
            }
        }
        return givesOld ? held : result != null && !result.equals(0L);
    }

    private static boolean settles(List<?> verdict) {
        return !verdict.get(0).equals("unknown") && !isError(verdict.get(Math.min(verdict.size() - 1, 5)), "COMMITTED");
    }

    private static boolean isError(Object reply, String... codes) {
        return reply instanceof Connection.ErrorReply error && List.of(codes).contains(error.text().split(" ")[0]);
    }

    private static List<List<?>> rows(Object array) {
        return ((List<?>) array).stream().<List<?>>map(row -> (List<?>) row).toList();
    }

    private static List<Object> join(List<?> first, List<?> second) {
        var all = new ArrayList<Object>(first);
        all.addAll(second);
        return all;
    }
}
