import com.tallyhoe.verdict.Outcome;
import com.tallyhoe.verdict.Verdict;
import java.time.Duration;
import java.util.stream.IntStream;

/** Stages wait for further calls on their own connection. Then the client is closed with writes in flight. */
final class Stages {
    public static void main(String[] args) {
        var v = new Verdict(args[0], Duration.ofMinutes(1));
        var nested = IntStream.range(0, 50).mapToObj(i -> v.write("INCR", "n").thenApply(first -> v.write("INCR", "n").join())).toList();
        System.out.println(nested.stream().filter(write -> write.join() instanceof Outcome.Committed).count());
        var open = IntStream.range(0, 1000).mapToObj(i -> v.write("INCR", "n")).toList();
        v.close();
        System.out.println(open.stream().mapToLong(write -> (Long) ((Outcome.Committed) write.join()).result()).max().getAsLong());
        System.out.println(v.write("INCR", "n").handle((outcome, e) -> e.getMessage()).join());
    }
}
