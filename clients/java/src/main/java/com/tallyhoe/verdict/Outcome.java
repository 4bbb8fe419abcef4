package com.tallyhoe.verdict;

/** What became of a write. */
public sealed interface Outcome {
    /** Returns the write's request ID. */
    String id();

    /**
     * The write is durable, and result is its reply: null, a String, a Long or a List. If that is an error, it is in error, and nothing changed.
     * won is the server's word that the write's conditions held. A script has won unless it returned null or 0, whatever it wrote.
     */
    record Committed(String id, Position position, Object result, String error, boolean won) implements Outcome {}

    /** No attempt so far has taken effect, or ever will. */
    record NotApplied(String id, String reason) implements Outcome {}

    /**
     * The write may have taken effect, or may yet. Send it again with this ID, or cancel it.
     * If reason begins with EXPIRED, it is too late for either: read the key.
     * Give since with the ID. It then gets EXPIRED if a restore may have lost the write, whatever any clock said.
     */
    record Unknown(String id, String reason, long since) implements Outcome {}

    /** A write's place in its group's log. */
    record Position(long group, long term, long index, long offset) {}
}
