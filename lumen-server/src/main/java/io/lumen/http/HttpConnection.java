package io.lumen.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.gateway.Failures;
import io.lumen.gateway.RecordGateway;
import io.lumen.network.Scheduler;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP/1.1 connection. It serves one request at a time, so pipelined requests take effect and
 * are answered in order, and a client that does not read holds one response at most.
 *
 * <p>Invariant: every state has a deadline, which only a wait for the gateway suspends, and the
 * socket is not read while input is queued. Every complete request ends in {@link #sendResponse},
 * also on a closed connection, and its memory is charged until then.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class HttpConnection extends ChannelInboundHandlerAdapter {
  /** Each check wakes the event loop, so an idle connection has few. */
  private static final long MAX_CHECK_INTERVAL_NANOS = SECONDS.toNanos(10);

  /**
   * At a stop, an idle connection stays open for this long, because a request may be in transit.
   */
  private static final long STOP_LINGER_NANOS = MILLISECONDS.toNanos(500);

  /** A body extends its deadline by one second for every 256 KiB. */
  private static final long NANOS_PER_BODY_BYTE = SECONDS.toNanos(1) / (256 << 10);

  /** An ordinary head is not charged, so that a health check never waits for the input quota. */
  private static final int MAX_UNCHARGED_HEAD_BYTES = 4 << 10;

  private static final long MAX_CHUNK_GAP_NANOS = SECONDS.toNanos(600);

  private enum State {
    IDLE(60),
    RECEIVING(10),
    /** From the call of the handler until the kernel has accepted the response. */
    RESPONDING(20),
    /** Input is discarded after the last response, which an immediate close could reset away. */
    DRAINING(2);

    final long timeoutNanos;

    State(int timeoutSeconds) {
      timeoutNanos = SECONDS.toNanos(timeoutSeconds);
    }
  }

  /** The request that is being received. */
  private record Exchange(HttpRequest head, String path, RequestBody body) {}

  /** What a response depends on. A request in flight keeps this instead of its head. */
  private record ResponseFormat(HttpVersion version, boolean isKeepAlive, boolean hasBody) {
    ResponseFormat(HttpRequest head) {
      this(
          head.protocolVersion(),
          HttpUtil.isKeepAlive(head),
          !head.method().equals(HttpMethod.HEAD));
    }
  }

  private final Channel channel;
  private final Scheduler scheduler;
  private final BiFunction<HttpRequest, String, Route> routeSelector;
  private final RecordGateway.Account account;
  private final RequestAdmission admission;
  private final InputQueue input;
  private final RequestDecoder decoder = new RequestDecoder();
  private final Queue<Object> decodedInput = new ArrayDeque<>();

  /** A timer cannot be cancelled, so it reaches the connection only through this reference. */
  private final AtomicReference<Runnable> deadlineCheck =
      new AtomicReference<>(this::checkDeadline);

  private @Nullable Exchange exchange;
  private State state = State.RECEIVING;
  private long deadlineNanos;

  /** The memory of the current request's body, which its records take over until the response. */
  private int bodyCapacity;

  /** The current request's head: its bytes so far, and their memory after decoding. */
  private long headLength;

  private long headMemoryBytes;
  private long writtenByteCount;
  private boolean isProcessing;
  private boolean isStopping;
  private boolean isStreaming;

  /** {@code routeSelector} takes a request and its path, and throws to refuse it. */
  HttpConnection(
      Channel channel,
      Scheduler scheduler,
      BiFunction<HttpRequest, String, Route> routeSelector,
      RecordGateway gateway) {
    this.channel = channel;
    this.scheduler = scheduler;
    this.routeSelector = routeSelector;
    account = gateway.openAccount(channel, this::resume);
    admission = new RequestAdmission(account);
    account.setUploadCanceller(this::cancelUpload);
    input = new InputQueue(account, this::processInput);
    enterState(State.IDLE);
    scheduleDeadlineCheck(MAX_CHECK_INTERVAL_NANOS);
  }

  /** Adds the input queue, the HTTP codec and this handler to the channel's pipeline. */
  void addHandlers() {
    channel.pipeline().addLast(input, decoder, new HttpResponseEncoder(), this);
  }

  /**
   * Makes the next response the last one, with {@code Connection: close}, or closes the connection
   * if it stays idle.
   */
  void endAfterNextResponse() {
    isStopping = true;
    scheduler.schedule(STOP_LINGER_NANOS, this::closeUnlessBusy);
  }

  private void closeUnlessBusy() {
    if (state == State.IDLE || state == State.DRAINING || isStreaming) {
      channel.close();
    } else if (channel.isOpen()) {
      scheduler.schedule(STOP_LINGER_NANOS, this::closeUnlessBusy);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    decodedInput.add(message);
  }

  private void resume() {
    deadlineNanos = Math.max(deadlineNanos, scheduler.getNanos() + state.timeoutNanos);
    admission.tryAdmit();
    processInput();
  }

  private void processInput() {
    if (isProcessing) {
      return;
    }
    isProcessing = true;
    while (state != State.RESPONDING && hasInput()) {
      if (state == State.DRAINING) {
        discardInput();
      } else if (state == State.IDLE) {
        enterState(State.RECEIVING);
      } else if (decodedInput.isEmpty()) {
        decodeSlice();
      } else {
        processMessage((HttpObject) decodedInput.remove());
      }
    }
    isProcessing = false;
    account.setInputBytes(
        input.getCapacity()
            + bodyCapacity
            + Math.max(0, headMemoryBytes - MAX_UNCHARGED_HEAD_BYTES),
        exchange == null ? 0 : exchange.body().getAnnouncedBytes());
    // Reading again after the end of the input would close the channel before the last response.
    boolean isReading =
        !hasInput() && !input.isShutDown() && (state == State.RESPONDING || account.requestRead());
    account.setAwaitingInput(isReading);
    account.setReading(isReading);
    if (input.isShutDown() && (state != State.RESPONDING || isStreaming)) {
      channel.close();
    }
  }

  private void decodeSlice() {
    if (exchange == null) {
      headLength += input.decodeSlice(0);
    } else {
      input.decodeSlice(exchange.body().getMissingBytes());
    }
    // The charge must not fall before the response, which would end an exemption from the quota.
    headMemoryBytes = Math.max(headMemoryBytes, headLength + decoder.getFieldOverheadBytes());
  }

  private boolean hasInput() {
    return !decodedInput.isEmpty() || !input.isEmpty();
  }

  private void discardInput() {
    input.discardAll();
    decodedInput.forEach(ReferenceCountUtil::release);
    decodedInput.clear();
  }

  private void processMessage(HttpObject message) {
    try {
      receiveMessage(message);
    } catch (RuntimeException e) {
      refuseRequest(Response.forFailure(e));
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  private void receiveMessage(HttpObject message) {
    if (message.decoderResult().isFailure()) {
      // The decoder's own message can quote a header, and so a token.
      throw message.decoderResult().cause() instanceof TooLongFrameException tooLong
          ? new HttpException(
              HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE,
              String.valueOf(tooLong.getMessage()))
          : new HttpException(HttpResponseStatus.BAD_REQUEST, "malformed HTTP request");
    }
    if (message instanceof HttpRequest head) {
      receiveHead(head);
    }
    if (message instanceof HttpContent content && exchange != null) {
      receiveContent(exchange, content);
    }
  }

  private void receiveHead(HttpRequest head) {
    RequestHeads.checkNoFragment(head);
    RequestHeads.checkNoPrecondition(head);
    RequestHeads.convertToOriginForm(head);
    RequestHeads.checkBodyEncoding(head);
    String path = new QueryStringDecoder(head.uri()).rawPath();
    long bodyBytes = HttpUtil.getContentLength(head, 0L);
    // A refused body is never buffered. Without one, a refusal leaves the connection usable.
    int maxBodyBytes =
        bodyBytes > 0 || HttpUtil.isTransferEncodingChunked(head)
            ? routeSelector.apply(head, path).maxBodyBytes()
            : 0;
    exchange = new Exchange(head, path, new RequestBody(bodyBytes, maxBodyBytes));
    if (HttpUtil.is100ContinueExpected(head)) {
      channel.writeAndFlush(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private void receiveContent(Exchange current, HttpContent content) {
    deadlineNanos += content.content().readableBytes() * NANOS_PER_BODY_BYTE;
    current.body().append(content.content(), account.mayPreallocate());
    bodyCapacity = current.body().getCapacity();
    if (content instanceof LastHttpContent last) {
      RequestHeads.checkTrailers(last.trailingHeaders());
      HttpRequest head = current.head();
      var request =
          new Route.Request(head, current.path(), current.body().getBytes(), account, admission);
      var format = new ResponseFormat(head);
      exchange = null;
      account.setPinnedInputBytes(bodyCapacity);
      admission.recordArrival();
      enterState(State.RESPONDING);
      Failures.requireSuccess(
          CompletableFuture.completedFuture(request)
              // The token may have been revoked since the head arrived.
              .thenCompose(it -> routeSelector.apply(head, it.path()).handleRequest(it))
              .exceptionally(Response::forFailure)
              .thenAcceptAsync(response -> sendResponse(format, response), channel.eventLoop()));
    }
  }

  private void sendResponse(ResponseFormat format, Response response) {
    FullHttpResponse message = response.getMessage();
    StreamedBody body = response.getStreamedBody();
    if (body != null) {
      isStreaming = true;
      releaseRequest();
      new StreamSender(channel, body, new StreamOwner(body.getRequest()))
          .start(message, format.hasBody());
      processInput();
      return;
    }
    boolean isKeepAlive = format.isKeepAlive() && !isStopping;
    HttpUtil.setKeepAlive(message.headers(), format.version(), isKeepAlive);
    if (!format.hasBody()) {
      message.content().clear();
    }
    deadlineNanos += message.content().readableBytes() * NANOS_PER_BODY_BYTE;
    long sentByteCount = writtenByteCount;
    writtenByteCount += message.content().capacity();
    releaseRequest();
    ChannelFuture write = channel.writeAndFlush(message);
    if (!write.isDone()) {
      account.setOutputBytes(writtenByteCount, sentByteCount);
    }
    write.addListener(
        written -> {
          account.setOutputBytes(writtenByteCount, writtenByteCount);
          if (!format.isKeepAlive() || !written.isSuccess()) {
            channel.close();
            return;
          }
          enterState(isKeepAlive ? State.IDLE : State.DRAINING);
          if (!isKeepAlive) {
            shutDownOutput();
          }
          processInput();
        });
  }

  private final class StreamOwner implements StreamSender.Owner {
    private final HttpRequest head;

    StreamOwner(HttpRequest head) {
      this.head = head;
    }

    @Override
    public boolean isAuthorized() {
      try {
        var unused = routeSelector.apply(head, new QueryStringDecoder(head.uri()).rawPath());
        return true;
      } catch (HttpException e) {
        return false;
      }
    }

    @Override
    public void trackWrite(int byteCount, ChannelFuture write) {
      enterState(State.RESPONDING);
      account.setOutputBytes(writtenByteCount + byteCount, writtenByteCount);
      writtenByteCount += byteCount;
      write.addListener(
          _ -> {
            account.setOutputBytes(writtenByteCount, writtenByteCount);
            deadlineNanos = scheduler.getNanos() + MAX_CHUNK_GAP_NANOS;
          });
    }
  }

  private void releaseRequest() {
    bodyCapacity = 0;
    headLength = 0;
    headMemoryBytes = 0;
    account.setPinnedInputBytes(0);
    account.setInputBytes(input.getCapacity());
    account.writes.shrinkTo(0);
    account.reads.shrinkTo(0);
  }

  /** Answers a request that was not read to its end, after which no other can follow. */
  private void refuseRequest(Response response) {
    exchange = null;
    releaseRequest();
    enterState(State.DRAINING);
    HttpUtil.setKeepAlive(response.getMessage(), false);
    channel.writeAndFlush(response.getMessage()).addListener(_ -> shutDownOutput());
  }

  private void shutDownOutput() {
    if (channel instanceof DuplexChannel socket) {
      socket.shutdownOutput();
    }
  }

  private void cancelUpload() {
    if (state == State.RECEIVING) {
      refuseRequest(
          Response.createError(
              HttpResponseStatus.REQUEST_TIMEOUT, RecordGateway.STALLED_UPLOAD_MESSAGE));
    }
  }

  private void enterState(State next) {
    state = next;
    deadlineNanos = scheduler.getNanos() + next.timeoutNanos;
  }

  private void scheduleDeadlineCheck(long delayNanos) {
    AtomicReference<Runnable> check = deadlineCheck;
    scheduler.schedule(delayNanos, () -> requireNonNull(check.get()).run());
  }

  private void checkDeadline() {
    if (!channel.isOpen()) {
      return;
    }
    long remainingNanos =
        account.isWaiting() ? Long.MAX_VALUE : deadlineNanos - scheduler.getNanos();
    long delayNanos = remainingNanos > 0 ? remainingNanos : State.DRAINING.timeoutNanos;
    scheduleDeadlineCheck(Math.min(delayNanos, MAX_CHECK_INTERVAL_NANOS));
    if (remainingNanos > 0) {
      return;
    }
    if (state == State.RECEIVING) {
      String message =
          "request must arrive within %d s".formatted(NANOSECONDS.toSeconds(state.timeoutNanos));
      refuseRequest(Response.createError(HttpResponseStatus.REQUEST_TIMEOUT, message));
    } else {
      channel.close();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    deadlineCheck.set(() -> {});
    admission.close();
    exchange = null;
    discardInput();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    Failures.closeAfterFailure(channel, failure);
  }
}
