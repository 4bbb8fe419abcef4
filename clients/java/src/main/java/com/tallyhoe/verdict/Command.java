package com.tallyhoe.verdict;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** A command's words. It keeps nothing that its caller can change. */
final class Command {
    private static final Set<String> POPS = Set.of("BLPOP", "BRPOP", "BLMPOP", "BLMOVE", "BRPOPLPUSH", "BZPOPMIN", "BZPOPMAX", "BZMPOP");
    private static final long LONGEST_WAIT_MS = 5000; // for which the server lets a write with an ID block
    private static final long LONGEST_POLL_MS = 60_000; // for which it lets CHANGES and CART WAIT block
    private static final long FOREVER_MS = 1L << 30;

    private final List<byte[]> words = new ArrayList<>();

    /** A collection among the parts stands for its elements. */
    Command(Object... parts) {
        for (Object part : parts) {
            if (part instanceof Command command) words.addAll(command.words);
            else if (part instanceof Collection<?> several) several.forEach(this::add);
            else add(part);
        }
    }

    private void add(Object word) {
        words.add(word instanceof byte[] bytes ? bytes.clone() : Text.encode(word));
    }

    /** Returns a word, or no bytes if the command is shorter. */
    byte[] word(int at) {
        return at < words.size() ? words.get(at) : new byte[0];
    }

    /** Returns a word in upper case. */
    String name(int at) {
        return new String(word(at), ISO_8859_1).toUpperCase(Locale.ROOT);
    }

    /** Returns where the command begins behind its prefixes. */
    int start() {
        int at = 0;
        while (List.of("REQ", "ONCE", "SINCE").contains(name(at))) at += 2;
        return at;
    }

    /** Returns for how long the package's own CHANGES and CART WAIT block. That fits within the timeout. */
    static long ownPollMs(long timeoutNanos) {
        return Math.max(1, Math.min(1000, timeoutNanos / 2_000_000));
    }

    /** Returns for how long it may block, on top of the timeout. */
    long waitNanos(long timeoutNanos) {
        int at = start();
        String name = name(at);
        if (POPS.contains(name)) return TimeUnit.MILLISECONDS.toNanos(LONGEST_WAIT_MS);
        if (name.equals("CART") && name(at + 1).equals("WAIT")) return pollNanos(at + 3, 0, timeoutNanos);
        for (int i = at + 3; name.equals("CHANGES") && i < words.size(); i++) {
            if (name(i).equals("BLOCK")) return pollNanos(i + 1, LONGEST_POLL_MS, timeoutNanos);
        }
        while (name.startsWith("XREAD") && ++at < words.size() && !name(at).equals("STREAMS")) {
            if (name(at).equals("GROUP")) {
                at += 2;
            } else if (name(at).equals("BLOCK") && name(at + 1).matches("[0-9]{1,18}")) {
                long ms = Long.parseLong(name(at + 1)), longest = name.equals("XREAD") ? FOREVER_MS : LONGEST_WAIT_MS;
                return TimeUnit.MILLISECONDS.toNanos(ms == 0 ? longest : Math.min(ms, longest));
            }
        }
        return 0;
    }

    private long pollNanos(int at, long msForZero, long timeoutNanos) {
        if (!name(at).matches("[0-9]{1,18}")) return 0;
        long given = Long.parseLong(name(at)), ms = given == 0 ? msForZero : Math.min(given, LONGEST_POLL_MS);
        return ms > ownPollMs(timeoutNanos) ? TimeUnit.MILLISECONDS.toNanos(ms) : 0;
    }

    /** Drops FAILFAST, with which a resend could be called not applied though an earlier attempt has committed. */
    Command resendable() {
        var write = new Command(this);
        for (int at = 0; ; ) {
            if (write.name(at).equals("SINCE")) at += 2;
            else if (write.name(at).equals("FAILFAST")) write.words.remove(at);
            else return write;
        }
    }

    byte[] pack() {
        var out = new ByteArrayOutputStream(160);
        out.writeBytes(("*" + words.size() + "\r\n").getBytes(ISO_8859_1));
        for (byte[] word : words) {
            out.writeBytes(("$" + word.length + "\r\n").getBytes(ISO_8859_1));
            out.writeBytes(word);
            out.write('\r');
            out.write('\n');
        }
        return out.toByteArray();
    }
}
