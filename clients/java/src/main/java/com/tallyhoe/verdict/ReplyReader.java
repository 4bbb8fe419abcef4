package com.tallyhoe.verdict;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;

/** Reads RESP2. */
final class ReplyReader {
    private final InputStream in;
    private final byte[] buffer = new byte[16 << 10];
    private int at, end;

    ReplyReader(InputStream in) {
        this.in = in;
    }

    /** Returns null, a String, a Long, an ErrorReply or a List of those. */
    Object read() throws IOException {
        int kind = next();
        String line = line();
        if (kind == '+') return line;
        if (kind == '-') return new ErrorReply(line);
        long n = Long.parseLong(line);
        if (kind == ':') return n;
        if (n < 0) return null;
        if (kind == '$') return bulk(Math.toIntExact(n));
        var elements = new ArrayList<Object>();
        while (elements.size() < n) elements.add(read());
        return elements;
    }

    private String bulk(int length) throws IOException {
        byte[] bytes = new byte[length];
        int buffered = Math.min(length, end - at);
        System.arraycopy(buffer, at, bytes, 0, buffered);
        at += buffered;
        in.readNBytes(bytes, buffered, length - buffered); // if the input ends early, the next line says so
        line();
        return Text.decode(bytes, 0, length);
    }

    private String line() throws IOException {
        var line = new ByteArrayOutputStream();
        for (int b = next(); b != '\r'; b = next()) line.write(b);
        next();
        return Text.decode(line.toByteArray(), 0, line.size());
    }

    private int next() throws IOException {
        while (at == end) {
            at = 0;
            end = in.read(buffer);
        }
        if (end < 0) throw new EOFException("the proxy has closed the connection");
        return buffer[at++];
    }
}
