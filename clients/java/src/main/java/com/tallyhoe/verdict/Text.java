package com.tallyhoe.verdict;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;

/**
 * Keys and values are any bytes, and a string that was read must name the same key when it is sent again.
 * So a byte that is not part of valid UTF-8 stands as a lone surrogate, U+DC80 to U+DCFF, as in Python's surrogateescape.
 */
final class Text {
    private Text() {}

    static String decode(byte[] data, int offset, int length) {
        String plain = new String(data, offset, length, UTF_8);
        if (plain.indexOf('\ufffd') < 0) return plain;
        var bytes = ByteBuffer.wrap(data, offset, length);
        var text = CharBuffer.allocate(length);
        var decoder = UTF_8.newDecoder();
        while (decoder.decode(bytes, text, true).isError()) text.put((char) (0xdc00 | bytes.get() & 0xff));
        return text.flip().toString();
    }

    static byte[] encode(Object word) {
        if (word instanceof byte[] bytes) return bytes;
        if (!(word instanceof CharSequence || word instanceof Number)) {
            throw new RefusedException("an argument must be a string, a number or a byte[], and not " + (word == null ? null : word.getClass()));
        }
        String text = word.toString();
        for (int i = 0; i < text.length(); i++) {
            if (Character.isSurrogate(text.charAt(i))) return unescape(text);
        }
        return text.getBytes(UTF_8);
    }

    private static byte[] unescape(String text) {
        var bytes = new ByteArrayOutputStream();
        text.codePoints().forEach(c -> {
            if (c >= 0xdc80 && c <= 0xdcff) bytes.write(c);
            else if (Character.getType(c) == Character.SURROGATE) throw new RefusedException("an argument has half of a surrogate pair");
            else bytes.writeBytes(Character.toString(c).getBytes(UTF_8));
        });
        return bytes.toByteArray();
    }
}
