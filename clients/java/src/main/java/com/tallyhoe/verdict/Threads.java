package com.tallyhoe.verdict;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;

/** The package's threads, none of which keeps a program from ending. */
final class Threads {
    /** Completes callers' futures. Their stages thus never run on a connection's thread, where a wait for another call would hang. */
    static final Executor CALLERS = new ForkJoinPool(
        Math.max(2, Runtime.getRuntime().availableProcessors()), ForkJoinPool.defaultForkJoinWorkerThreadFactory, null, true);

    private Threads() {}

    /** Returns an executor of delayed tasks, which must not block. */
    static Executor after(long nanos) {
        return CompletableFuture.delayedExecutor(nanos, NANOSECONDS, Runnable::run);
    }

    static void start(String name, Runnable task) {
        var thread = new Thread(task, name);
        thread.setDaemon(true);
        thread.start();
    }
}
