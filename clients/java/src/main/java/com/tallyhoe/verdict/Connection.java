package com.tallyhoe.verdict;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * A pipelined connection, with one thread that writes and one that reads.
 *
 * <p>A frame is commands that are sent together, and then ECHO with a mark that is used once. Replies are passed on only when
 * their frame's mark has come, straight after as many replies as it has commands. So a reply that is missing, repeated or
 * left over from another call is never taken for a later call's.
 *
 * <p>When it fails, or a command has waited for the timeout, all its commands get Lost, and it has ended.
 */
final class Connection {
    /** Stands for a reply that did not come. */
    record Lost(String problem) {}

    private record Call(byte[] command, long deadline, CompletableFuture<Object> reply) {}

    private record Frame(List<Call> calls, String mark) {}

    private static final int FRAME = 256; // commands at most, since the first reply waits for the last

    private final String name = UUID.randomUUID().toString().substring(24);
    private final Endpoint endpoint;
    private final long timeoutNanos;

    // The object's lock guards the rest. No future is completed under it.
    private final Deque<Call> unsent = new ArrayDeque<>();
    private final Deque<Frame> sent = new ArrayDeque<>();
    private long frames;
    private Closeable socket;
    private boolean watched, closing, ended;

    Connection(Endpoint endpoint, long timeoutNanos) {
        this.timeoutNanos = timeoutNanos;
        this.endpoint = endpoint;
    }

    /** Returns the future reply, or null if the connection has ended. A command that may block must have it to itself. */
    synchronized CompletableFuture<Object> send(byte[] command, long waitNanos) {
        if (ended) return null;
        var call = new Call(command, System.nanoTime() + timeoutNanos + waitNanos, new CompletableFuture<>());
        if (frames == 0 && unsent.isEmpty()) Threads.start("verdict-reader", () -> guard(this::read));
        unsent.add(call);
        notifyAll();
        if (!watched) Threads.after(timeoutNanos).execute(this::watch);
        watched = true;
        return call.reply;
    }

    synchronized boolean isIdle() {
        return unsent.isEmpty() && sent.isEmpty();
    }

    /** Ends it once its commands are answered. */
    void close() {
        synchronized (this) {
            closing = true;
        }
        endIfClosed();
    }

    private void endIfClosed() {
        synchronized (this) {
            if (!closing || !isIdle()) return;
            ended = true;
        }
        end(new Lost("the client is closed"));
    }

    private void watch() {
        synchronized (this) {
            Call oldest = sent.isEmpty() ? unsent.peek() : sent.peek().calls.get(0);
            watched = oldest != null;
            if (!watched) return;
            long left = oldest.deadline - System.nanoTime();
            if (left > 0) {
                Threads.after(Math.min(left, timeoutNanos)).execute(this::watch); // the next may block less
                return;
            }
        }
        end(new Lost("timed out"));
    }

    private interface Loop {
        void run() throws IOException, InterruptedException;
    }

    private void guard(Loop loop) {
        try {
            loop.run();
        } catch (IOException | InterruptedException | RuntimeException e) {
            end(new Lost(e.toString()));
        }
    }

    private void read() throws IOException {
        var streams = endpoint.open(this::own);
        var in = new ReplyReader(streams.in());
        for (Command command : endpoint.greeting()) {
            streams.out().write(command.pack());
            if (in.read() instanceof ErrorReply refusal) {
                end(refusal);
                return;
            }
        }
        Threads.start("verdict-writer", () -> guard(() -> write(new BufferedOutputStream(streams.out(), 32 << 10))));
        while (true) readFrame(in);
    }

    private void readFrame(ReplyReader in) throws IOException {
        var replies = new ArrayList<Object>();
        Object reply = in.read();
        Frame frame;
        synchronized (this) {
            frame = sent.peek();
        }
        while (frame != null && replies.size() < frame.calls.size() && !frame.mark.equals(reply)) {
            replies.add(reply);
            reply = in.read();
        }
        if (frame == null || replies.size() < frame.calls.size() || !frame.mark.equals(reply)) throw new IOException("a reply belongs to another call");
        synchronized (this) {
            sent.poll();
        }
        for (int i = 0; i < replies.size(); i++) frame.calls.get(i).reply.complete(replies.get(i));
        endIfClosed();
    }

    private void write(OutputStream out) throws IOException, InterruptedException {
        for (Frame frame = nextFrame(); frame != null; frame = nextFrame()) {
            for (Call call : frame.calls) out.write(call.command);
            out.write(new Command("ECHO", frame.mark).pack());
            out.flush();
        }
    }

    private synchronized Frame nextFrame() throws InterruptedException {
        while (unsent.isEmpty() && !ended) wait();
        if (ended) return null;
        var frame = new Frame(new ArrayList<>(), name + ":" + ++frames);
        while (frame.calls.size() < FRAME && !unsent.isEmpty()) frame.calls.add(unsent.poll());
        sent.add(frame);
        return frame;
    }

    private synchronized void own(Closeable opened) {
        socket = opened;
        if (ended) closeSocket();
    }

    private synchronized void closeSocket() {
        try {
            if (socket != null) socket.close();
        } catch (IOException e) {
            socket = null; // nothing more can be done with it
        }
    }

    private void end(Object reply) {
        var calls = new ArrayList<Call>();
        synchronized (this) {
            ended = true;
            closeSocket();
            sent.forEach(frame -> calls.addAll(frame.calls));
            calls.addAll(unsent);
            sent.clear();
            unsent.clear();
            notifyAll();
        }
        calls.forEach(call -> call.reply.complete(reply));
    }
}
