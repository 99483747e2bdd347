package io.lumen.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.client.LumenException;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * One pipelined RESP2 connection, with a thread that writes and a thread that reads. It does not
 * reconnect: after a failure, every request that may have been sent ends as TIMEOUT.
 *
 * <p>A reply is a {@link String} (simple string, error text or integer), a {@code byte[]}, a {@link
 * List} of replies, or {@link #NULL}.
 */
final class RespConnection implements AutoCloseable {
  static final Object NULL = new Object();

  private static final int BUFFER_BYTES = 64 << 10;

  private record Pipeline(
      int byteCount, int commandCount, CompletableFuture<List<Object>> replies) {}

  private final Socket socket = new Socket();
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());
  private final BlockingQueue<Pipeline> pipelines = new LinkedBlockingQueue<>();
  private final AtomicLong pendingBytes = new AtomicLong();
  private final StringBuilder line = new StringBuilder();
  private final InputStream input;
  private final OutputStream output;
  private final Thread reader;

  /** Connects; {@code timeout} bounds that, and each wait for a reply. */
  RespConnection(InetSocketAddress address, Duration timeout, @Nullable RespCredentials credentials)
      throws IOException {
    try {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout((int) timeout.toMillis());
      socket.connect(address, (int) timeout.toMillis());
      Socket secured = credentials == null ? socket : credentials.secureSocket(socket);
      input = new BufferedInputStream(secured.getInputStream(), BUFFER_BYTES);
      output = secured.getOutputStream();
      if (credentials != null) {
        authenticate(credentials.token);
      }
    } catch (IOException e) {
      CloseHelper.quietClose(socket);
      throw e;
    }
    reader = Thread.ofPlatform().daemon().name("resp-" + address).start(this::readReplies);
  }

  private void authenticate(String token) throws IOException {
    String command =
        "*2\r\n$4\r\nAUTH\r\n$%d\r\n%s\r\n".formatted(token.getBytes(UTF_8).length, token);
    output.write(command.getBytes(UTF_8));
    String reply = toText(readReply());
    if (!reply.equals("OK")) {
      throw new IOException("AUTH failed: " + reply);
    }
  }

  boolean isOpen() {
    return !writer.isShutdown();
  }

  /** Sends encoded commands without blocking; the future has one reply for each. */
  synchronized CompletableFuture<List<Object>> send(byte[] commands, int commandCount) {
    if (!isOpen() || pendingBytes.get() > LoadWorker.MAX_PENDING_BYTES) {
      return CompletableFuture.failedFuture(
          new LumenException(isOpen() ? Outcome.OVERLOADED : Outcome.UNAVAILABLE));
    }
    var pipeline = new Pipeline(commands.length, commandCount, new CompletableFuture<>());
    pendingBytes.addAndGet(commands.length);
    pipelines.add(pipeline);
    writer.execute(
        () -> {
          try {
            output.write(commands);
          } catch (IOException e) {
            close();
          }
        });
    return pipeline.replies();
  }

  private void readReplies() {
    try {
      while (true) {
        readPipeline(pipelines.take());
      }
    } catch (IOException | InterruptedException e) {
      close();
      pipelines.forEach(RespConnection::failPipeline);
    }
  }

  private void readPipeline(Pipeline pipeline) throws IOException {
    try {
      List<Object> replies = readArray(pipeline.commandCount());
      pendingBytes.addAndGet(-pipeline.byteCount());
      pipeline.replies().complete(replies);
    } catch (IOException | NumberFormatException e) {
      failPipeline(pipeline);
      throw new IOException(e);
    }
  }

  private static void failPipeline(Pipeline pipeline) {
    pipeline.replies().completeExceptionally(new LumenException(Outcome.TIMEOUT));
  }

  private List<Object> readArray(int length) throws IOException {
    List<Object> elements = new ArrayList<>();
    while (elements.size() < length) {
      elements.add(readReply());
    }
    return elements;
  }

  private Object readReply() throws IOException {
    int type = input.read();
    String text = readLine();
    if (type != '$' && type != '*') {
      return text;
    }
    int length = Integer.parseInt(text);
    if (length > Limits.MAX_VALUE_BYTES) {
      throw new IOException("The reply is too long: length=" + length);
    } else if (length < 0) {
      return NULL;
    } else if (type == '*') {
      return readArray(length);
    }
    byte[] bytes = input.readNBytes(length);
    readLine();
    return bytes;
  }

  private String readLine() throws IOException {
    line.setLength(0);
    for (int next = input.read(); next != '\r'; next = input.read()) {
      if (next < 0 || line.length() > BUFFER_BYTES) {
        throw new EOFException("The reply line has no end");
      }
      line.append((char) next);
    }
    input.skipNBytes(1);
    return line.toString();
  }

  /** Returns the text of a string or integer reply. */
  static String toText(Object reply) {
    return reply instanceof byte[] bytes ? new String(bytes, US_ASCII) : reply.toString();
  }

  @Override
  public synchronized void close() {
    writer.shutdownNow();
    reader.interrupt();
    CloseHelper.quietClose(socket);
  }
}
