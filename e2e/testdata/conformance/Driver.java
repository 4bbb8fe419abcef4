import com.tallyhoe.verdict.CartState;
import com.tallyhoe.verdict.Outcome;
import com.tallyhoe.verdict.Pool;
import com.tallyhoe.verdict.RefusedException;
import com.tallyhoe.verdict.Verdict;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;

/** Makes the calls that e2e/driver_test.go describes. */
final class Driver {
    private static final Executor THREADS = Executors.newFixedThreadPool(8);
    private static volatile String shown = "none";

    public static void main(String[] args) throws Exception {
        var v = new Verdict(args[0], Duration.ofMillis(Long.parseLong(args[1])));
        var lines = new BufferedReader(new InputStreamReader(System.in)); // a Scanner takes seconds over a long line
        for (String line; (line = lines.readLine()) != null; ) {
            try {
                System.out.println(describe(call(v, line.split(" ")).join()));
            } catch (CompletionException e) {
                if (!(e.getCause() instanceof RefusedException)) throw e;
                System.out.println("refused");
            }
        }
        System.exit(0);
    }

    private static CompletableFuture<?> call(Verdict v, String[] w) {
        String[] id = (w.length == 1 ? "-" : w[1]).split("/");
        long since = id.length == 2 && id[1].matches("[0-9]+") ? Long.parseLong(id[1]) : 0;
        Verdict by = id[0].equals("-") ? v : v.withId(id[0], since);
        return switch (w[0]) {
            case "id" -> CompletableFuture.completedFuture(Verdict.newId());
            case "hold" -> by.hold(from(w, 4), w[2], Long.parseLong(w[3]));
            case "holds" -> holds(v, w[1], from(w, 2));
            case "try" -> v.tryHold(from(w, 3), w[1], Long.parseLong(w[2]));
            case "best" -> by.holdBest(w[5], from(w, 6), w[2], Integer.parseInt(w[3]), Long.parseLong(w[4]))
                .thenApply(best -> best instanceof Outcome.Committed o && o.won() ? o.result() : best);
            case "bits" -> v.seatMap(w[1], from(w, 2)).thenApply(HexFormat.of()::formatHex);
            case "left" -> v.seatsLeft(w[1], from(w, 2));
            case "extend" -> by.extend(from(w, 4), w[2], Long.parseLong(w[3]));
            case "confirm" -> by.confirm(from(w, 4), w[2], w[3]);
            case "release" -> by.release(from(w, 3), w[2]);
            case "limit" -> by.setPoolLimit(w[2], Long.parseLong(w[3]));
            case "reserve" -> by.reserve(w[2], w[3], Long.parseLong(w[4]), Long.parseLong(w[5]), Long.parseLong(w[6]));
            case "claim" -> by.claim(w[2], w[3]);
            case "unreserve" -> by.unreserve(w[2], w[3]);
            case "refund" -> by.refund(w[2], Long.parseLong(w[3]));
            case "write" -> by.write(from(w, 2));
            case "wins" -> by.write(from(w, 2)).thenApply(o -> ((Outcome.Committed) o).won());
            case "incr" -> by.write("INCRBY", w[2], 1);
            case "cancel" -> v.cancel(w[2], id[0], since);
            case "get" -> v.get(from(w, 1));
            case "ttl" -> v.ttlMs(w[1]);
            case "read" -> v.read(from(w, 1));
            case "pool" -> v.pool(w[1]);
            case "cart" -> cart(v, w);
            case "order" -> v.confirmCart(w[1], from(w, 3), new HashMap<String, Long>(), w[2]);
            case "data" -> v.cartData(w[1]);
            case "wait" -> v.waitCart(w[1]);
            case "fail" -> v.write("EVAL", "return {err=ARGV[1] .. ' to row B'}", 1, w[1], w[2]).thenApply(o -> ((Outcome.Committed) o).error());
            case "refund-cart" -> v.refundCart(w[1]);
            case "follow" -> {
                new Thread(() -> v.follow(w[1]).forEach(values -> shown = describe(List.copyOf(values.entrySet())))).start();
                yield CompletableFuture.completedFuture("ok");
            }
            default -> CompletableFuture.completedFuture(shown);
        };
    }

    private static List<String> from(String[] words, int first) {
        return List.of(words).subList(first, words.length);
    }

    private static CompletableFuture<?> holds(Verdict v, String token, List<String> seats) {
        var holds = seats.stream().map(seat -> CompletableFuture.supplyAsync(() -> v.hold(List.of(seat), token, 600_000), THREADS)).toList();
        return CompletableFuture.completedFuture(holds.stream().map(hold -> describe(hold.join().join()).substring(0, 1)).collect(Collectors.joining()));
    }

    private static CompletableFuture<?> cart(Verdict v, String[] w) {
        var seats = new ArrayList<String>();
        var units = new HashMap<String, Long>();
        for (String item : from(w, 2)) {
            String[] halves = item.split("=");
            if (halves.length == 1) seats.add(item);
            else units.put(halves[0], Long.parseLong(halves[1]));
        }
        return v.confirmCart(w[1], seats, units);
    }

    private static String describe(Object answer) {
        if (answer instanceof Outcome.Committed o) return o.error() != null ? "failed" : o.won() ? "won " + ("OK".equals(o.result()) ? 1 : o.result()) : "lost";
        if (answer instanceof Outcome.NotApplied o) return "not-applied " + o.reason();
        if (answer instanceof Outcome.Unknown o) return "unknown " + o.id();
        if (answer instanceof CartState state) return state.name().toLowerCase(Locale.ROOT);
        if (answer instanceof Pool p) return p.limit() + " " + p.sold() + " " + p.held();
        if (answer instanceof List<?> list) return list.stream().map(Driver::describe).collect(Collectors.joining(" "));
        return String.valueOf(answer);
    }
}
