import com.tallyhoe.verdict.Outcome;
import com.tallyhoe.verdict.Verdict;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** Eight threads share one client. Half of their holds are of a sold seat, and half of free ones. Prints how many were told the truth. */
final class Threads {
    public static void main(String[] args) throws Exception {
        var v = new Verdict(args[0], Duration.ofMinutes(1));
        v.write("SET", "{sold}:1", "sold:bob").join();
        var holds = IntStream.range(0, 800).<Callable<Boolean>>mapToObj(i -> () -> {
            boolean free = i % 2 == 0;
            var outcome = v.hold(List.of(free ? "{free}:" + i : "{sold}:1"), "ann", 600_000).join();
            return outcome instanceof Outcome.Committed c && c.won() == free;
        }).toList();
        var threads = Executors.newFixedThreadPool(8);
        try {
            int right = 0;
            for (var hold : threads.invokeAll(holds)) right += hold.get() ? 1 : 0;
            System.out.println(right);
        } finally {
            threads.shutdownNow();
        }
    }
}
