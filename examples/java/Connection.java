import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A connection to the proxy, for one thread at a time, so that the example needs only the JDK. A Redis library's call for raw commands can replace it. */
final class Connection {
    record ErrorReply(String text) {}

    private final URI proxy;
    private final int timeoutMs;
    private Socket socket;
    private DataInputStream in;

    Connection(URI proxy, int timeoutMs) {
        this.proxy = proxy;
        this.timeoutMs = timeoutMs;
    }

    /** Returns null, a String, a Long, an ErrorReply or a List of those. After a failure, the next call connects again. */
    Object send(List<?> command) throws IOException {
        var out = new ByteArrayOutputStream();
        out.write(("*" + command.size() + "\r\n").getBytes(UTF_8));
        for (Object word : command) {
            byte[] bytes = encode(word.toString());
            out.write(("$" + bytes.length + "\r\n").getBytes(UTF_8));
            out.write(bytes);
            out.write("\r\n".getBytes(UTF_8));
        }
        boolean answered = false;
        try {
            if (socket == null || socket.isClosed()) {
                socket = new Socket();
                socket.connect(new InetSocketAddress(proxy.getHost(), proxy.getPort()), timeoutMs);
                socket.setSoTimeout(timeoutMs);
                in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
            }
            write(socket, out);
            Object reply = read();
            answered = true;
            return reply;
        } finally {
            if (!answered) socket.close(); // or the next call would read this one's reply
        }
    }

    /** A socket's own timeout covers only reads. */
    private void write(Socket to, ByteArrayOutputStream bytes) throws IOException {
        var written = new CompletableFuture<Void>();
        written.orTimeout(timeoutMs, MILLISECONDS).exceptionally(late -> {
            try {
                to.close();
                return null;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        bytes.writeTo(to.getOutputStream());
        written.complete(null);
    }

    /** Keys are any bytes. One that is not part of valid UTF-8 becomes a lone surrogate, so that the key can be sent again. */
    private static String decode(ByteBuffer bytes) {
        var text = CharBuffer.allocate(bytes.remaining());
        for (var decoder = UTF_8.newDecoder(); decoder.decode(bytes, text, true).isError(); ) text.put((char) (0xdc00 | bytes.get() & 0xff));
        return text.flip().toString();
    }

    static byte[] encode(String word) {
        var bytes = new ByteArrayOutputStream();
        word.codePoints().forEach(c -> {
            if (c >= 0xdc80 && c <= 0xdcff) bytes.write(c);
            else if (Character.getType(c) == Character.SURROGATE) throw new IllegalArgumentException("half of a surrogate pair");
            else bytes.writeBytes(Character.toString(c).getBytes(UTF_8));
        });
        return bytes.toByteArray();
    }

    private Object read() throws IOException {
        byte kind = in.readByte();
        var line = new StringBuilder();
        for (byte b = in.readByte(); b != '\n'; b = in.readByte()) line.append((char) b);
        String text = line.toString().strip();
        if (kind == '+') return text;
        if (kind == '-') return new ErrorReply(text);
        long n = Long.parseLong(text);
        if (kind == ':') return n;
        if (n < 0) return null;
        if (kind == '$') {
            byte[] bytes = new byte[(int) n + 2];
            in.readFully(bytes);
            return decode(ByteBuffer.wrap(bytes, 0, (int) n));
        }
        var elements = new ArrayList<Object>();
        while (elements.size() < n) elements.add(read());
        return elements;
    }
}
