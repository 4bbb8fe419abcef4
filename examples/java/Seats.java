import com.tallyhoe.verdict.Outcome;
import com.tallyhoe.verdict.Verdict;
import java.util.List;
import java.util.Objects;

/** Holds, confirms and releases seats. See ../README.md. */
final class Seats {
    public static void main(String[] args) {
        try (var v = new Verdict(args[0])) {
            String section = "{" + Verdict.newId() + "}"; // a new one for each run
            String a1 = section + ":1", a2 = section + ":2";
            say("ann holds two seats", v.hold(List.of(a1, a2), "held:ann", 600_000).join());
            say("bob holds the second", v.hold(List.of(a2), "held:bob", 600_000).join());
            say("ann buys the first", v.confirm(List.of(a1), "held:ann", "sold:ann").join());
            say("ann lets the second go", v.release(List.of(a2), "held:ann").join());
            var values = v.get(List.of(a1, a2)).join();
            System.out.println("seats: " + Objects.toString(values.get(0), "free") + " " + Objects.toString(values.get(1), "free"));
        }
    }

    private static void say(String what, Outcome outcome) {
        boolean won = outcome instanceof Outcome.Committed committed && committed.won();
        System.out.println(what + ": " + (outcome instanceof Outcome.Unknown ? "pending" : won ? "yes" : "no"));
    }
}
