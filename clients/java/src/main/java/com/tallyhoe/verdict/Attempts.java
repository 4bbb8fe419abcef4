package com.tallyhoe.verdict;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** Sends a command until it is answered. The proxy sees it through nodes' failures, and this through the proxy's own. */
record Attempts(Connections connections, long timeoutNanos, Terms terms) {
    private static final long LONGEST_PAUSE_NANOS = 100_000_000;
    private static final String TOO_OLD = "the proxy is too old to say who won; upgrade it";

    Attempts(Connections connections, long timeoutNanos) {
        this(connections, timeoutNanos, new Terms());
    }

    /** Returns until when a call that begins now is tried. */
    long deadline() {
        return System.nanoTime() + timeoutNanos;
    }

    static boolean hasPassed(long deadline) {
        return System.nanoTime() - deadline >= 0;
    }

    /** Returns the exception with which an earlier stage has failed. */
    static Throwable cause(Throwable failure) {
        return failure instanceof CompletionException ? failure.getCause() : failure;
    }

    /** Sends a read until it is answered or the time is up. */
    CompletableFuture<Object> ask(Command command, long deadline) {
        return new Question(command, deadline, false).attempt();
    }

    /** Sends a write under the ID, or under new ones if that is null. since is the term that was stored with the ID, or 0. */
    CompletableFuture<Outcome> write(Command command, String given, long since, long deadline) {
        String id = Terms.forProxy(given);
        byte[] key = Places.keyOf(command);
        int slot = Places.slotOf(key);
        CompletableFuture<?> located = terms.of(slot) != 0 ? completedFuture(null) : ask(new Command("LOCATE", key, "PREFIX"), deadline)
            .thenAccept(reply -> terms.locate(slot, (List<?>) reply));
        return located.handle((ignored, failure) -> cause(failure)).thenCompose(failure -> {
            if (failure instanceof UnavailableException e) {
                return completedFuture(id == null ? new Outcome.NotApplied(Verdict.newId(), "not-ready") : unknown(id, e.getMessage(), since));
            }
            if (failure instanceof RefusedException e && e.getMessage().startsWith("ERR wrong number")) { // it lacks the option
                return failedFuture(new RefusedException(TOO_OLD));
            }
            if (command.name(0).equals("SINCE")) return write(command, id, 0, 0, deadline);
            if (since != 0) return write(command, id, since, since, deadline);
            return write(command, id, 0, terms.of(slot), deadline).thenApply(outcome -> { // after a refusal too, which the write will repeat
                if (outcome instanceof Outcome.Committed committed) terms.note(slot, committed.position());
                return outcome;
            });
        });
    }

    /** Resends have SINCE, so that none runs anew after a restore. A first attempt needs none, and the proxy bundles those without. */
    private CompletableFuture<Outcome> write(Command command, String id, long firstSince, long since, long deadline) {
        String used = id == null ? Verdict.newId() : id;
        var attempts = new Question(new Command("REQ", used, since(firstSince), command), deadline, true);
        attempts.resend = () -> new Command("REQ", used, since(since), command);
        return settle(used, since, attempts, id == null).thenCompose(outcome -> {
            // A write that waits too long is cancelled. An ID that nobody has stored can be replaced.
            boolean cancelled = outcome instanceof Outcome.NotApplied refusal && refusal.reason().equals("cancelled");
            return cancelled && id == null && !hasPassed(deadline) ? write(command, null, firstSince, since, deadline) : completedFuture(outcome);
        });
    }

    CompletableFuture<Outcome> cancel(String key, String given, long since) {
        String id = Terms.forProxy(given);
        return settle(id, since, new Question(new Command("CANCEL", key, id, since(since)), deadline(), true), false);
    }

    private static List<Object> since(long term) {
        return term == 0 ? List.of() : List.of("SINCE", term);
    }

    /** Makes the attempts of a REQ or a CANCEL. An ID is fresh if nobody else can have sent it. */
    private CompletableFuture<Outcome> settle(String id, long since, Question attempts, boolean fresh) {
        return attempts.attempt().thenApply(verdict -> outcomeOf(id, since, (List<?>) verdict)).exceptionallyCompose(failure -> {
            if (!(cause(failure) instanceof UnavailableException e)) return failedFuture(failure);
            return completedFuture(fresh && e.unexecuted ? new Outcome.NotApplied(id, "not-ready") : unknown(id, e.getMessage(), since));
        });
    }

    private Outcome unknown(String id, String reason, long since) {
        return new Outcome.Unknown(terms.withPrefix(id), reason, since);
    }

    private Outcome outcomeOf(String id, long since, List<?> verdict) {
        if (verdict.get(0).equals("not-applied")) return new Outcome.NotApplied(id, (String) verdict.get(1));
        if (verdict.size() < 7) return unknown(id, TOO_OLD, since);
        var position = new Outcome.Position((Long) verdict.get(1), (Long) verdict.get(2), (Long) verdict.get(3), (Long) verdict.get(4));
        Object result = verdict.get(5);
        if (result instanceof ErrorReply error) return new Outcome.Committed(id, position, null, error.text(), false);
        return new Outcome.Committed(id, position, result, null, verdict.get(6).equals(1L));
    }

    /** One command's attempts, which follow each other. */
    private final class Question {
        private final CompletableFuture<Object> answer = new CompletableFuture<>();
        private final Command command;
        private final long deadline;
        private final boolean writes;
        private Supplier<Command> resend; // if later attempts differ from the first
        private boolean first = true, unexecuted = true;

        Question(Command command, long deadline, boolean writes) {
            this.command = command;
            this.deadline = deadline + command.waitNanos(timeoutNanos);
            this.writes = writes;
        }

        CompletableFuture<Object> attempt() {
            connections.send(first || resend == null ? command : resend.get()).thenAccept(this::judge).exceptionally(failure -> {
                answer.completeExceptionally(failure);
                return null;
            });
            return answer;
        }

        private void judge(Object reply) {
            if (reply instanceof Connection.Lost lost) {
                tryAgain("no answer from the proxy: " + lost.problem());
            } else if (reply instanceof ErrorReply error) {
                if (!passes(error)) throw failureOf(error);
                tryAgain(error.text());
            } else if (!writes || settles((List<?>) reply)) {
                answer.complete(reply);
            } else {
                var verdict = (List<?>) reply;
                tryAgain(verdict.size() > 5 && verdict.get(5) instanceof ErrorReply error ? error.text() : String.valueOf(verdict.get(1)));
            }
        }

        private boolean passes(ErrorReply error) {
            return ErrorReply.hasCode(error, "NOTREADY", "REFUSED") || !writes && ErrorReply.hasCode(error, "OOM", "COPYREFUSED", "UNKNOWN");
        }

        private RuntimeException failureOf(ErrorReply error) {
            if (ErrorReply.hasCode(error, "TRIMMED")) return new TrimmedException(error.text());
            // An error speaks only for its own attempt, and these two not even for that.
            boolean certain = first && !ErrorReply.hasCode(error, "EXPIRED", "COMMITTED");
            return certain ? new RefusedException(error.text()) : new UnavailableException(error.text(), false);
        }

        private void tryAgain(String problem) {
            first = false;
            unexecuted &= problem.startsWith("NOTREADY");
            if (hasPassed(deadline)) throw new UnavailableException(problem, unexecuted);
            Threads.after(ThreadLocalRandom.current().nextLong(LONGEST_PAUSE_NANOS)).execute(this::attempt);
        }

        private boolean settles(List<?> verdict) {
            if (verdict.get(0).equals("committed")) return !ErrorReply.hasCode(verdict.get(5), "COMMITTED"); // it lacks its reply
            return verdict.get(0).equals("not-applied");
        }
    }
}
