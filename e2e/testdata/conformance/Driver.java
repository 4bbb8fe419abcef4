import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Makes the calls that e2e/driver_test.go describes. */
final class Driver {
    private static Supplier<Verdict> connect;
    private static volatile String shown = "none";

    public static void main(String[] args) throws Exception {
        connect = () -> new Verdict(URI.create(args[0]), Integer.parseInt(args[1]));
        Verdict v = connect.get();
        var lines = new BufferedReader(new InputStreamReader(System.in)); // a Scanner takes seconds over a long line
        for (String line; (line = lines.readLine()) != null; ) {
            try {
                System.out.println(describe(call(v, line.split(" "))));
            } catch (IllegalArgumentException e) {
                System.out.println("refused");
            }
        }
        System.exit(0);
    }

    private static Object call(Verdict v, String[] w) throws Exception {
        String id = w.length == 1 || w[1].equals("-") ? Verdict.newId() : w[1];
        switch (w[0]) {
            case "id": return id;
            case "hold": return v.hold(id, List.of(w).subList(4, w.length), w[2], Long.parseLong(w[3]));
            case "try": return v.tryHold(List.of(w).subList(3, w.length), w[1], Long.parseLong(w[2]));
            case "best":
                var best = v.holdBest(id, w[5], List.of(w).subList(6, w.length), w[2], Integer.parseInt(w[3]), Long.parseLong(w[4]));
                return best instanceof Verdict.Committed o && o.result() instanceof List<?> keys ? String.join(" ", keys.stream().map(Object::toString).toList()) : best;
            case "bits": return HexFormat.of().formatHex(v.seatMap(w[1], List.of(w).subList(2, w.length)));
            case "left": return v.ask(Stream.concat(Stream.of("SEATSLEFT"), Stream.of(w).skip(1)).toList());
            case "extend": return v.extend(id, w[4], w[2], Long.parseLong(w[3]));
            case "confirm": return v.confirm(id, w[4], w[2], w[3]);
            case "release": return v.release(id, w[3], w[2]);
            case "limit": return v.write(id, List.of("POOLLIMIT", w[2], w[3]));
            case "reserve": return v.reserve(id, w[2], w[3], Long.parseLong(w[4]), Long.parseLong(w[5]), Long.parseLong(w[6]));
            case "claim", "unreserve", "refund": return v.write(id, List.of(w[0], w[2], w[3]));
            case "write": return v.write(id, List.of(w).subList(2, w.length));
            case "incr": return v.write(id, List.of("INCRBY", w[2], 1));
            case "cancel": return v.cancel(w[2], id);
            case "pool": return "%s %s %s".formatted(((List<?>) v.ask(List.of("POOL", w[1]))).toArray());
            case "cart": return cart(v, w);
            case "fail":
                var failed = (Verdict.Committed) v.write(Verdict.newId(), List.of("EVAL", "return {err=ARGV[1] .. ' to row B'}", 1, w[1], w[2]));
                return ((Connection.ErrorReply) failed.result()).text();
            case "refund-cart": return v.refundCart(w[1]);
            case "follow":
                new Thread(() -> connect.get().follow(w[1], values -> shown = String.join(" ", values.entrySet().stream().map(Object::toString).toList()))).start();
                return "ok";
            default: return shown;
        }
    }

    private static String cart(Verdict v, String[] w) {
        var seats = new ArrayList<String>();
        var units = new HashMap<String, Long>();
        for (String item : List.of(w).subList(2, w.length)) {
            String[] halves = item.split("=");
            if (halves.length == 1) seats.add(item);
            else units.put(halves[0], Long.parseLong(halves[1]));
        }
        return v.confirmCart(w[1], seats, units);
    }

    private static Object describe(Object answer) {
        if (answer instanceof Verdict.Committed o) {
            return o.result() instanceof Connection.ErrorReply ? "failed" : o.won() ? "won " + ("OK".equals(o.result()) ? 1 : o.result()) : "lost";
        }
        if (answer instanceof Verdict.NotApplied o) return "not-applied " + o.reason();
        return answer instanceof Verdict.Unknown o ? "unknown " + o.id() : answer;
    }
}
