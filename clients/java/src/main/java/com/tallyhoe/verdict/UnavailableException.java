package com.tallyhoe.verdict;

/** A read got no answer in time. */
public final class UnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** Every attempt was answered, and none was executed. */
    final boolean unexecuted;

    UnavailableException(String message, boolean unexecuted) {
        super(message);
        this.unexecuted = unexecuted;
    }
}
