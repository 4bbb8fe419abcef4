import java.net.URI;
import java.util.List;
import java.util.Objects;

/** Holds, confirms and releases seats. See ../README.md. */
final class Seats {
    public static void main(String[] args) throws Exception {
        var v = new Verdict(URI.create(args[0]), 5000);
        String section = "{" + Verdict.newId() + "}"; // a new one for each run
        String a1 = section + ":1", a2 = section + ":2";
        say("ann holds two seats", v.hold(Verdict.newId(), List.of(a1, a2), "held:ann", 600_000));
        say("bob holds the second", v.hold(Verdict.newId(), List.of(a2), "held:bob", 600_000));
        say("ann buys the first", v.confirm(Verdict.newId(), a1, "held:ann", "sold:ann"));
        say("ann lets the second go", v.release(Verdict.newId(), a2, "held:ann"));
        var values = (List<?>) v.ask(List.of("MGET", a1, a2));
        System.out.println("seats: " + Objects.toString(values.get(0), "free") + " " + Objects.toString(values.get(1), "free"));
    }

    private static void say(String what, Verdict.Outcome outcome) {
        boolean won = outcome instanceof Verdict.Committed committed && committed.won();
        System.out.println(what + ": " + (outcome instanceof Verdict.Unknown ? "pending" : won ? "yes" : "no"));
    }
}
