package com.tallyhoe.verdict;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Begins a cart or its refund, and waits for the cluster to finish it. */
record Carts(Attempts proxy, long blockMs) {
    CompletableFuture<CartState> begin(String cart, Command command) {
        long deadline = proxy.deadline();
        return proxy.write(command, null, 0, deadline).thenCompose(outcome -> {
            if (!(outcome instanceof Outcome.Committed begun)) return completedFuture(CartState.PENDING);
            if (begun.error() != null && begun.error().startsWith("BADCART")) throw new RefusedException(begun.error());
            if (begun.error() != null) return completedFuture(CartState.PENDING);
            return pendingAfter(RefusedException.class::isInstance, await(cart, deadline)); // which would say that the call changed nothing
        });
    }

    CompletableFuture<CartState> await(String cart, long deadline) {
        return pendingAfter(Carts::leavesPending, proxy.ask(new Command("CART", "WAIT", cart, blockMs), deadline).thenCompose(reply -> {
            var state = CartState.valueOf(((String) reply).toUpperCase(Locale.ROOT));
            return state == CartState.PENDING && !Attempts.hasPassed(deadline) ? await(cart, deadline) : completedFuture(state);
        }));
    }

    private static boolean leavesPending(Throwable e) {
        return e instanceof UnavailableException || e instanceof RefusedException && e.getMessage().startsWith("TORN");
    }

    private static CompletableFuture<CartState> pendingAfter(Predicate<Throwable> kind, CompletableFuture<CartState> state) {
        return state.exceptionallyCompose(e -> kind.test(Attempts.cause(e)) ? completedFuture(CartState.PENDING) : failedFuture(e));
    }
}
