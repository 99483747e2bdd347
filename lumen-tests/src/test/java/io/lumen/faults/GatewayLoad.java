package io.lumen.faults;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import javax.net.ssl.SSLSocketFactory;

/** Clients that repeat a RESP or HTTP request to one node, each time on a new TLS connection. */
final class GatewayLoad implements AutoCloseable {
  record Request(int port, byte[] bytes) {}

  /** One iteration of a client. */
  interface Task {
    void run() throws Exception;
  }

  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** Outlasts two refreshes of a watch, so that a viewer retains an outdated set. */
  private static final Duration STALL_DURATION = Duration.ofSeconds(12);

  private final int peerPort;
  private final String token;
  private final SSLSocketFactory socketFactory;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  GatewayLoad(int peerPort, Path credentials) throws IOException {
    this.peerPort = peerPort;
    token = Files.readString(credentials.resolve("admin.token")).strip();
    var context =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(credentials.resolve("ca.crt").toFile())
                .build();
    socketFactory = context.context().getSocketFactory();
  }

  /** Returns a pipeline of the commands, after which the node closes the connection. */
  Request createRespRequest(List<List<String>> commands) {
    String text =
        encodeCommand(List.of("AUTH", token))
            + commands.stream().map(GatewayLoad::encodeCommand).collect(Collectors.joining())
            + encodeCommand(List.of("QUIT"));
    return new Request(peerPort + 1, text.getBytes(ISO_8859_1));
  }

  private static String encodeCommand(List<String> words) {
    return words.stream()
        .map(word -> "$" + word.length() + "\r\n" + word + "\r\n")
        .collect(Collectors.joining("", "*" + words.size() + "\r\n", ""));
  }

  /** Returns a GET if {@code body} is empty, and otherwise a POST. */
  Request createHttpRequest(String path, String body) {
    String text =
        "%s %s HTTP/1.1\r\nAuthorization: Bearer %s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(body.isEmpty() ? "GET" : "POST", path, token, body.length(), body);
    return new Request(peerPort + 2, text.getBytes(ISO_8859_1));
  }

  /** Returns the first {@code maxBytes} of the reply. */
  String fetchReply(Request request, int maxBytes) throws Exception {
    var reply = new StringBuilder();
    sendRequest(
        request,
        socket ->
            reply.append(new String(socket.getInputStream().readNBytes(maxBytes), ISO_8859_1)));
    return reply.toString();
  }

  /** Starts clients that read their replies. */
  void startReaders(int clientCount, Request request) {
    startClients(
        clientCount,
        () ->
            sendRequest(
                request,
                socket -> {
                  if (socket.getInputStream().transferTo(OutputStream.nullOutputStream()) < 1000) {
                    Thread.sleep(RETRY_DELAY);
                  }
                }));
  }

  /** Starts clients that never read. */
  void startStalledClients(int clientCount, Request request) {
    startClients(clientCount, () -> sendRequest(request, _ -> Thread.sleep(STALL_DURATION)));
  }

  /** Repeats {@code task} on each of {@code clientCount} threads, also after a failure. */
  void startClients(int clientCount, Task task) {
    for (int index = 0; index < clientCount; index++) {
      threads.execute(() -> repeatTask(task));
    }
  }

  private void repeatTask(Task task) {
    try {
      while (!threads.isShutdown()) {
        try {
          task.run();
        } catch (Exception refusedOrClosed) {
          Thread.sleep(threads.isShutdown() ? Duration.ZERO : RETRY_DELAY);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private interface ReplyHandler {
    void handleReply(Socket socket) throws Exception;
  }

  /** Closes only the TCP socket, because the close of a TLS socket can block. */
  private void sendRequest(Request request, ReplyHandler handler) throws Exception {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), request.port())) {
      socket.setSoLinger(true, 0);
      Socket tlsSocket = socketFactory.createSocket(socket, "127.0.0.1", request.port(), false);
      tlsSocket.getOutputStream().write(request.bytes());
      handler.handleReply(tlsSocket);
    }
  }

  /** The interrupt of a virtual thread closes the socket on which it blocks. */
  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }
}
