package com.tallyhoe.verdict;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.StandardProtocolFamily;
import java.net.URLDecoder;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.SocketChannel;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/** Where the proxy is, and how to log in to it. */
final class Endpoint {
    record Streams(InputStream in, OutputStream out) {}

    // java.net.URI finds no host in a name with an underscore, which containers often have.
    private static final Pattern FORM = Pattern.compile(
        "unix://(?<path>/[^?]+)|redis(?<tls>s)?://(?:(?<login>[^%]*(?:%\\p{XDigit}{2}[^%]*)*)@)?(?<host>[\\w.-]+|\\[[^\\]]+])(?::(?<port>\\d{1,5}))?(?:/0?)?");

    private final String path, login, host;
    private final int port;
    private final boolean secure;
    private final SSLContext tls;

    /** Its error leaves out the URL, which may have a password. */
    Endpoint(String url, SSLContext tls) {
        var parts = FORM.matcher(url);
        if (!parts.matches()) throw new IllegalArgumentException("the proxy's URL must be redis://[user:password@]host:port, rediss://... or unix:///path");
        this.path = parts.group("path");
        this.login = parts.group("login");
        this.host = parts.group("host");
        this.port = parts.group("port") == null ? 6379 : Integer.parseInt(parts.group("port"));
        this.secure = parts.group("tls") != null;
        this.tls = tls;
        if (tls != null && !secure) throw new IllegalArgumentException("for TLS, the URL must begin with rediss://");
    }

    /** Returns the commands with which a connection begins. */
    List<Command> greeting() {
        var commands = new ArrayList<Command>();
        if (login != null) {
            var words = Arrays.stream(login.split(":", 2)).filter(part -> !part.isEmpty());
            commands.add(new Command("AUTH", words.map(part -> URLDecoder.decode(part.replace("+", "%2B"), UTF_8)).toList()));
        }
        commands.add(new Command("CLIENT", "SETINFO", "WON", "yes")); // so that each verdict says who won
        return commands;
    }

    /** Connects. Before it can block, it gives owner the socket, whose closing ends every wait. */
    Streams open(Consumer<Closeable> owner) throws IOException {
        if (path != null) {
            var channel = SocketChannel.open(StandardProtocolFamily.UNIX);
            owner.accept(channel);
            channel.connect(UnixDomainSocketAddress.of(path));
            var duplex = new Duplex(channel);
            return new Streams(Channels.newInputStream(duplex), Channels.newOutputStream(duplex));
        }
        var socket = new Socket();
        owner.accept(socket);
        socket.connect(new InetSocketAddress(host, port));
        socket.setTcpNoDelay(true);
        if (secure) socket = withTls(socket);
        return new Streams(socket.getInputStream(), socket.getOutputStream());
    }

    private Socket withTls(Socket plain) throws IOException {
        var factory = tls == null ? (SSLSocketFactory) SSLSocketFactory.getDefault() : tls.getSocketFactory();
        var socket = (SSLSocket) factory.createSocket(plain, host, port, true);
        var parameters = socket.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS"); // checks the certificate's name
        socket.setSSLParameters(parameters);
        return socket;
    }

    /** Hides a SocketChannel's type. In JDK 17, the streams of one share a lock, so a read that waits would stop all writes. */
    private record Duplex(SocketChannel channel) implements ReadableByteChannel, WritableByteChannel {
        @Override
        public int read(ByteBuffer to) throws IOException {
            return channel.read(to);
        }

        @Override
        public int write(ByteBuffer from) throws IOException {
            return channel.write(from);
        }

        @Override
        public boolean isOpen() {
            return channel.isOpen();
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }
    }
}
