package com.tallyhoe.verdict;

/** The command is wrong or not allowed. This call changed nothing. */
public class RefusedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    RefusedException(String message) {
        super(message);
    }
}
