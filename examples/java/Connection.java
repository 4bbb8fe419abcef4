import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;

/** A connection to the proxy, so that the example needs only the JDK. A Redis library's call for raw commands can replace it. */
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
            out.write(("$" + word.toString().getBytes(UTF_8).length + "\r\n" + word + "\r\n").getBytes(UTF_8));
        }
        try {
            if (socket == null || socket.isClosed()) {
                socket = new Socket();
                socket.connect(new InetSocketAddress(proxy.getHost(), proxy.getPort()), timeoutMs);
                socket.setSoTimeout(timeoutMs);
                in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
            }
            out.writeTo(socket.getOutputStream());
            return read();
        } catch (IOException e) {
            socket.close();
            throw e;
        }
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
            return new String(bytes, 0, (int) n, UTF_8);
        }
        var elements = new ArrayList<Object>();
        while (elements.size() < n) elements.add(read());
        return elements;
    }
}
