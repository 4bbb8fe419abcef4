package com.tallyhoe.verdict;

/** An error that the proxy has sent, which begins with its code. A result has one only as an element of a list, as a script may return it. */
public record ErrorReply(String text) {
    static boolean hasCode(Object reply, String... codes) {
        for (String code : codes) {
            if (reply instanceof ErrorReply error && error.text.startsWith(code)) return true;
        }
        return false;
    }
}
