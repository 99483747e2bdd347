package io.lumen.resp;

import io.lumen.client.LumenException;
import io.lumen.gateway.AdmissionClock;
import io.lumen.gateway.Failures;
import io.lumen.gateway.Quota;
import io.lumen.gateway.RecordGateway;
import io.lumen.protocol.Limits;
import io.lumen.protocol.ProtocolException;
import io.lumen.resp.RequestParser.Result;
import io.lumen.routing.LifeCycleException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves one connection's requests from the socket to their commands, with flow control.
 *
 * <p>Reads and writes of records overlap in the {@link CommandPipeline}. Every other request, and
 * every error, waits until the pipeline is empty, which keeps the replies in order. While a request
 * waits or the client does not take its replies, the socket is not read.
 *
 * <p>All work happens in {@link #processInput}, which is never reentered: callbacks only schedule
 * it, and the gateway calls it from a task of its own.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failure to write or close ends the connection.
final class RespConnection extends ChannelInboundHandlerAdapter {
  /** An unfinished request must grow by {@link #MIN_PROGRESS_BYTES} in each such period. */
  static final int CHECK_PERIOD_SECONDS = 10;

  private static final int MIN_PROGRESS_BYTES = 64 << 10;

  /** Other connections and the replication protocol run after this many commands. */
  private static final int MAX_COST_PER_TURN = 4096;

  /**
   * A waiting connection is read up to this size, so a lone request is charged no socket buffer.
   */
  private static final int MIN_PAUSED_INPUT_BYTES = 1 << 10;

  /** The same while memory is free, because each pause and resumption is a system call. */
  private static final int MAX_READ_AHEAD_BYTES = 64 << 10;

  private static final int SESSION_COMMAND_COST = 256;

  private final RespService service;
  private final RecordGateway.Account account;
  private final Channel channel;
  private final InputBuffer input = new InputBuffer();
  private final ArrivalTimes arrivals = new ArrivalTimes();
  private final ReplyWriter writer;
  private final Session session;
  private final RequestParser parser;
  private final Runnable processingScheduler = this::scheduleProcessing;
  private final Runnable processingTask = this::runScheduledProcessing;

  private CommandPipeline pipeline;

  /** The one scan, or the consecutive locates, in flight; the requests after them wait. */
  private final ArrayDeque<CompletableFuture<Consumer<ReplyWriter>>> queries = new ArrayDeque<>(1);

  private Command queryCommand = Command.SCAN;

  /** What each of {@link #queries} holds of the gateway's quota for reads. */
  private long queryReservation;

  /** The last reply of a connection that is closing; empty for none. Null while it is open. */
  private @Nullable String closingError;

  /** The scheduled call of {@link #checkProgress}, or null. */
  private @Nullable Future<?> progressCheck;

  private int maxPutCount = PutBatch.MAX_COUNT;
  private boolean isAwaitingInput;
  private boolean isLingering;
  private boolean isInputShutdown;
  private boolean isProcessingScheduled;
  private boolean hasProgressed;
  private long receivedByteCount;

  RespConnection(RespService service, Channel channel, long sessionId) {
    this.service = service;
    this.channel = channel;
    account = service.gateway.openAccount(channel, this::processPendingWork);
    account.setUploadCanceller(this::cancelUpload);
    writer = new ReplyWriter(channel, account);
    session = new Session(service, writer, channel, sessionId);
    parser = new RequestParser(session::findRefusal);
    account.setReplicaSetPredictor(this::predictSetIndex);
    pipeline = new CommandPipeline(service, account, processingScheduler);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var received = (ByteBuf) message;
    if (closingError == null) {
      receivedByteCount += received.readableBytes();
      account.recordInput(received.readableBytes());
      arrivals.recordInput(received.readableBytes(), account.admissionClock.getNanos());
      input.append(received);
    }
    received.release();
    processInput();
  }

  /** TLS delivers each record of a read by itself, but their commands form one group. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    pipeline.sealGroup();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    scheduleProcessing();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      isInputShutdown = true;
      scheduleProcessing();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    // Requests in flight still end normally, which releases their memory.
    beginClosing("");
    scheduleProcessing();
    if (progressCheck != null) {
      // The timer would keep the closed connection reachable.
      progressCheck.cancel(false);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Failures.closeAfterFailure(channel, cause);
  }

  /**
   * Answers the started commands, closes the sending side, and discards input until the client
   * closes. A full close would answer further input with a reset, at which Lettuce fails a command
   * instead of resending it.
   */
  void endOutput() {
    isLingering = true;
    beginClosing(Objects.requireNonNullElse(closingError, ""));
    scheduleProcessing();
  }

  private void finishClosing() {
    if (isLingering && !isInputShutdown && channel instanceof DuplexChannel socket) {
      socket.shutdownOutput();
    } else {
      channel.close();
    }
  }

  private void beginClosing(String error) {
    closingError = error;
    input.clear();
    parser.getArguments().clear();
  }

  /** Uses the keys that have arrived so far. */
  private int predictSetIndex() {
    Arguments arguments = parser.getArguments();
    return parser.getCommand().layout.hasValues() && arguments.getCount() > 0
        ? service.gateway.findSetIndex(
            Math.ceilDiv(arguments.getCount(), 3),
            index -> CommandPipeline.computePartition(arguments, 3 * index))
        : Quota.NO_SET;
  }

  private void cancelUpload() {
    if (closingError == null) {
      beginClosing("ERR Protocol error: " + RecordGateway.STALLED_UPLOAD_MESSAGE);
      scheduleProcessing();
    }
  }

  private void scheduleProcessing() {
    if (!isProcessingScheduled) {
      isProcessingScheduled = true;
      channel.eventLoop().execute(processingTask);
    }
  }

  private void runScheduledProcessing() {
    isProcessingScheduled = false;
    try {
      processPendingWork();
    } catch (RuntimeException | Error e) {
      Failures.closeAfterFailure(channel, e);
    }
  }

  private void processPendingWork() {
    processInput();
    pipeline.sealGroup();
  }

  private void processInput() {
    pipeline.writeReplies(writer);
    finishQueries();
    boolean needsInput = closingError == null && channel.isOpen() && executeRequests();
    input.shrink();
    // The arguments must not keep a replaced buffer reachable.
    parser.getArguments().bind(input.getBytes());
    if (needsInput && isInputShutdown) {
      beginClosing("");
    }
    String error = closingError;
    if (error != null && isIdle() && channel.isActive()) {
      if (!error.isEmpty()) {
        writer.writeError(error);
        closingError = "";
      }
      writer.flush();
      channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> finishClosing());
    }
    if (!pipeline.isInsideGroup()
        || writer.getUnsentByteCount() >= RecordGateway.MAX_DEFERRED_REPLY_BYTES) {
      writer.flush();
    }
    writer.updateAccount();
    account.setInputBytes(
        input.getBytes().capacity() + parser.getArguments().getExcessBytes(),
        parser.estimateRequestBytes());
    isAwaitingInput = needsInput && account.requestRead();
    account.setAwaitingInput(isAwaitingInput);
    int maxInputBytes =
        channel.isWritable() && account.hasRoomForReadAhead()
            ? MAX_READ_AHEAD_BYTES
            : MIN_PAUSED_INPUT_BYTES;
    boolean hasLittleInput = input.getBytes().remaining() < maxInputBytes;
    boolean isReadingAhead =
        !needsInput && hasLittleInput && !isInputShutdown && closingError == null;
    boolean isDiscarding = isLingering && !isInputShutdown;
    account.setReading(
        isAwaitingInput || isDiscarding || (isReadingAhead && account.requestRead()));
    // A request that waits for this node is not the client's delay.
    hasProgressed |= !isAwaitingInput;
    scheduleCheck();
  }

  private boolean isIdle() {
    return pipeline.isEmpty() && queries.isEmpty();
  }

  /** Executes the buffered requests; returns true if they are exhausted, false if one waits. */
  private boolean executeRequests() {
    account.admissionClock.endWait();
    try {
      return executeRequests(input.getBytes());
    } catch (ProtocolException e) {
      beginClosing("ERR Protocol error: " + e.getMessage());
      return false;
    }
  }

  private boolean executeRequests(ByteBuffer view) {
    for (int cost = 0; cost < MAX_COST_PER_TURN; cost++) {
      int putCount = executePuts(view);
      if (putCount > 0) {
        cost += putCount - 1;
        continue;
      }
      Result result = parser.parse(view);
      if (result == Result.INCOMPLETE) {
        return true;
      }
      if ((!queries.isEmpty() && !canOverlapQueries(result)) || !channel.isWritable()) {
        return false;
      }
      if (result == Result.COMMAND
          && parser.getCommand().isPipelined()
          && !isCutoffRead()
          && session.isAllowed(parser.getCommand())) {
        try {
          CutoffCommands.checkNoOption(parser.getCommand(), parser.getArguments());
          pipeline.parseVersions(parser.getCommand(), parser.getArguments());
        } catch (IllegalArgumentException e) {
          parser.reject("ERR " + e.getMessage());
          continue;
        }
        if (rejectIfExpired(
            parser.getArguments().getCount() / parser.getCommand().layout.argumentsPerRecord)) {
          continue;
        }
        pipeline.setWaitedNanos(account.admissionClock.getNanos() - findArrivalNanos());
        if (!pipeline.add(
            parser.getCommand(), parser.getArguments(), parser.getPayloadByteCount())) {
          account.admissionClock.startWait(findArrivalNanos());
          return false;
        } else if (!parser.getCommand().isWrite()) {
          // One socket read can ask for gigabytes, which are a stream that must not expire.
          arrivals.restartWaits(account.admissionClock.getNanos());
        }
      } else if (pipeline.isEmpty() && executeAlone(result) && closingError == null) {
        cost += SESSION_COMMAND_COST;
      } else {
        return false;
      }
      parser.finishRequest(view);
      hasProgressed = true;
    }
    scheduleProcessing();
    return false;
  }

  /** Returns the time of the admission clock at which the parsed command was complete. */
  private long findArrivalNanos() {
    return arrivals.findArrivalNanos(input.getBytes().remaining() - parser.getParsedByteCount());
  }

  /** Returns whether the parsed command has waited too long for admission, and is now rejected. */
  private boolean rejectIfExpired(int recordCount) {
    if (account.admissionClock.getNanos() - findArrivalNanos() < AdmissionClock.MAX_WAIT_NANOS) {
      return false;
    }
    parser.reject(
        String.valueOf(
            account.refuseExpiredRequest(parser.getCommand().isWrite(), recordCount).getMessage()));
    return true;
  }

  private boolean isCutoffRead() {
    return CutoffCommands.isCutoffRead(parser.getCommand(), parser.getArguments());
  }

  /** Locates commute, as do reads of cut-offs, so none waits for those before it. */
  private boolean canOverlapQueries(Result result) {
    return result == Result.COMMAND
        && parser.getCommand() == queryCommand
        && (queryCommand == Command.METER_LOCATE || isCutoffRead());
  }

  /** Executes the next commands together if they are METER.PUTs; returns their number. */
  private int executePuts(ByteBuffer view) {
    // While the pipeline is not empty, no query is in flight.
    if (pipeline.isEmpty()
        || !parser.isBetweenRequests()
        || !service.scratch.puts.parse(view, maxPutCount, service.gateway.getBackend())
        || !channel.isWritable()
        || !session.allowsPuts()
        || !arrivals.isOnePart(view.remaining())) {
      return 0;
    }
    long waitedNanos = account.admissionClock.getNanos() - findArrivalNanos();
    if (waitedNanos >= AdmissionClock.MAX_WAIT_NANOS) {
      return 0;
    }
    pipeline.setWaitedNanos(waitedNanos);
    int count = pipeline.addPuts(service.scratch.puts, view);
    // The commands after a conflict are parsed again, so frequent conflicts shorten the batches.
    maxPutCount =
        count < service.scratch.puts.getCount()
            ? count + 1
            : Math.min(PutBatch.MAX_COUNT, 2 * maxPutCount);
    hasProgressed |= count > 0;
    return count;
  }

  /** Executes a request while the pipeline is empty; returns false if it has to wait. */
  private boolean executeAlone(Result result) {
    if (result == Result.REJECTED) {
      writer.writeError(parser.getError());
      return true;
    }
    Command command = parser.getCommand();
    if (session.refuseIfForbidden(command, parser.getArguments())) {
      return true;
    }
    try {
      if (command == Command.METER_LOCATE
          || command == Command.DBSIZE
          || command == Command.METER_SILENTCOUNT
          || isCutoffRead()) {
        return startQuery(command, 1);
      } else if (command == Command.SCAN || command.isListing()) {
        return startQuery(command, Limits.MAX_REQUEST_RECORDS);
      }
      session.execute(command, parser.getArguments());
    } catch (IllegalArgumentException | LifeCycleException e) {
      writer.writeError("ERR " + e.getMessage());
    } catch (LumenException e) {
      writer.writeFailure(e);
    }
    if (command == Command.QUIT) {
      beginClosing("");
    }
    return true;
  }

  private boolean startQuery(Command command, int keyCount) {
    if (rejectIfExpired(1)) {
      scheduleProcessing();
      return false;
    }
    queryReservation = service.gateway.computeResultBytes(keyCount);
    if (!account.reads.tryAcquire(queryReservation, Quota.MIXED_SETS)) {
      account.admissionClock.startWait(findArrivalNanos());
      return false;
    }
    CompletableFuture<Consumer<ReplyWriter>> query;
    try {
      query =
          QueryCommands.start(
              command,
              parser.getArguments(),
              account.backend,
              service.gateway.getLimits().maxResultBytes());
    } catch (IllegalArgumentException | LifeCycleException e) {
      account.reads.release(queryReservation);
      if (!queries.isEmpty()) {
        return false; // The error waits for the replies of the overlapped queries.
      }
      throw e;
    }
    arrivals.restartWaits(account.admissionClock.getNanos());
    queries.addLast(query);
    queryCommand = command;
    query.whenComplete((reply, failure) -> scheduleProcessing());
    return true;
  }

  private void finishQueries() {
    while (!queries.isEmpty() && queries.getFirst().isDone()) {
      CompletableFuture<Consumer<ReplyWriter>> finished = queries.removeFirst();
      account.reads.release(queryReservation);
      if (finished.isCompletedExceptionally()) {
        writer.writeFailure(finished.exceptionNow());
      } else {
        finished.resultNow().accept(writer);
      }
    }
  }

  private void scheduleCheck() {
    boolean holdsMemory = input.getBytes().hasRemaining() || !pipeline.isEmpty();
    if (progressCheck == null && channel.isActive() && (holdsMemory || parser.isInsideRequest())) {
      hasProgressed = !hasUnfinishedRequest();
      receivedByteCount = 0;
      progressCheck =
          channel.eventLoop().schedule(this::checkProgress, CHECK_PERIOD_SECONDS, TimeUnit.SECONDS);
    }
  }

  private boolean hasUnfinishedRequest() {
    return isAwaitingInput && (input.getBytes().hasRemaining() || parser.isInsideRequest());
  }

  /** Runs once a period while the connection holds memory or an unfinished request. */
  private void checkProgress() {
    progressCheck = null;
    boolean isStalled = !hasProgressed && receivedByteCount < MIN_PROGRESS_BYTES;
    if (isStalled && hasUnfinishedRequest() && closingError == null) {
      beginClosing(
          "ERR Protocol error: a request stayed incomplete for %d seconds"
              .formatted(CHECK_PERIOD_SECONDS));
    }
    if (pipeline.isEmpty()) {
      pipeline = new CommandPipeline(service, account, processingScheduler);
    }
    scheduleProcessing();
  }
}
