package com.tallyhoe.verdict;

/** The changes after a cursor are no longer kept. List the keys again. */
public final class TrimmedException extends RefusedException {
    private static final long serialVersionUID = 1;

    TrimmedException(String message) {
        super(message);
    }
}
