package io.lumen.client;

import io.lumen.network.Address;
import io.lumen.network.Link;
import io.lumen.network.LinkOwner;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Status;
import io.lumen.ring.CutoffRequest;
import io.lumen.ring.CutoffSchedule;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import io.lumen.routing.Topology;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Operator requests to single nodes. Unlike {@link LumenClient}, it works before a ring exists.
 * Thread-safe. A request that no seed answers throws {@link LumenException}; one that a node
 * refuses throws {@link RefusedException}.
 */
@SuppressWarnings("InvalidBlockTag") // Error Prone does not know the standard hidden tag.
public final class AdminClient implements AutoCloseable {
  /** A request was refused for a reason that only an operator can remove; the message names it. */
  public static class RefusedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    RefusedException(String reason) {
      super(reason);
    }
  }

  /** The receiver of a link's requests, and the epoch that they carry. */
  private record Target(Address address, long diskId, int epoch) implements LinkOwner {
    @Override
    public int getEpoch() {
      return epoch;
    }
  }

  /** Requests that change nothing, and that a node refuses because of its own state. */
  private static final Set<FrameType> QUERY_TYPES =
      Set.of(FrameType.GET_STATUS, FrameType.CHECK_STOP, FrameType.GET_TOPOLOGY);

  /** Bounds a query that all of hundreds of seeds would refuse. */
  private static final int MAX_REFUSAL_COUNT = 3;

  private final ClientOptions options;
  private final ClientEventLoop eventLoop;
  private final Map<Target, Link> links = new HashMap<>();

  /** Begins with the last seed that answered a query which another had refused. */
  private volatile List<Address> seeds;

  /** The request of the recovery that is in progress, or null. */
  private @Nullable ByteBuffer recoveryRequest;

  /** Creates a client; it connects on the first request. */
  public AdminClient(ClientOptions options) {
    this.options = options;
    seeds = options.seeds();
    eventLoop = new ClientEventLoop(options);
  }

  /** Returns a seed's view of the cluster, as the JSON of {@code /v1/status}. */
  public String getStatus() {
    return callSeeds(FrameType.GET_STATUS, Frame.EMPTY_BODY).decodeText();
  }

  /** Returns whether these nodes may stop together, as the JSON of {@code lumen check-stop}. */
  public String checkStop(List<String> names) {
    return callSeeds(FrameType.CHECK_STOP, Frame.encodeText(String.join("\n", names))).decodeText();
  }

  /** Continues the check whose result had this {@code pending_check_id}. Call it within 10 s. */
  public String checkStop(List<String> names, String pendingCheckId) {
    String request = String.join("\n", names) + '\0' + pendingCheckId;
    return callSeeds(FrameType.CHECK_STOP, Frame.encodeText(request)).decodeText();
  }

  /**
   * Returns a seed's ring and the members' addresses; refused before the ring exists.
   *
   * @hidden
   */
  public Topology getTopology() {
    return Topology.decode(callSeeds(FrameType.GET_TOPOLOGY, Frame.EMPTY_BODY).body(), null);
  }

  /** Creates the first ring; refused unless exactly {@code nodeCount} nodes have met. */
  public void initialize(int nodeCount) {
    callSeeds(FrameType.INITIALIZE, new ByteSink().putInt(nodeCount).toBuffer());
  }

  /**
   * Asks for the removal of a node, and returns what the removal is waiting for, or an empty string
   * once it is final. A node forgets the request after a few seconds, so repeat it until then.
   */
  public String requestRemoval(String name) {
    return callSeeds(FrameType.REMOVE, Frame.encodeText(name)).decodeText();
  }

  /**
   * Asks to give up lost disks, accepting data loss. Repeat it like {@link #requestRemoval}. A
   * repetition is refused if it needs a recovery of a later ring than the first request did, or
   * would give up a member that was live then.
   */
  public synchronized String requestRecovery() {
    ByteBuffer body = recoveryRequest == null ? createRecoveryRequest() : recoveryRequest;
    recoveryRequest = body;
    try {
      String waitReason = callSeeds(FrameType.RECOVER, body).decodeText();
      recoveryRequest = waitReason.isEmpty() ? null : body;
      return waitReason;
    } catch (RefusedException e) {
      recoveryRequest = null;
      throw e;
    }
  }

  private ByteBuffer createRecoveryRequest() {
    ByteBuffer livenessRequest = new ByteSink().putBoolean(true).toBuffer();
    Topology topology =
        Topology.decode(callSeeds(FrameType.GET_TOPOLOGY, livenessRequest).body(), null);
    Ring ring = topology.ring();
    // A recovery may have to await the end of another change.
    var sink = new ByteSink().putInt(ring.getEpoch() + (ring.getKind() == Ring.Kind.JOINT ? 1 : 0));
    topology.endpoints().entrySet().stream()
        .filter(entry -> !entry.getValue().isSuspected())
        .forEach(entry -> sink.putLong(entry.getKey()));
    return sink.toBuffer();
  }

  /**
   * Asks that no node evicts this one before {@code end}; null ends its maintenance. Repeat it,
   * with the same arguments, like {@link #requestRemoval}.
   */
  public String requestMaintenance(String name, @Nullable Instant end) {
    ByteSink body = new ByteSink().putString(name).putLong(end == null ? 0 : end.toEpochMilli());
    return callSeeds(FrameType.SET_MAINTENANCE, body.toBuffer()).decodeText();
  }

  /**
   * Asks for a cut-off at {@code time}, which must be at least 15 s ahead. Repeat it like {@link
   * #requestRemoval}. It is refused if a node lacks the capacity, or has stored a later reading.
   *
   * @param closeAfter how long it takes late readings, before it closes by itself
   */
  public String requestCutoff(Instant time, Duration closeAfter) {
    return changeCutoffs(CutoffRequest.Kind.CREATE, time, closeAfter.toSeconds(), null);
  }

  /**
   * Asks for a cut-off on each day; null ends the schedule, and keeps its past cut-offs. Repeat it
   * like {@link #requestRemoval}.
   */
  public String requestCutoffSchedule(@Nullable CutoffSchedule schedule) {
    return changeCutoffs(CutoffRequest.Kind.SCHEDULE, Instant.EPOCH, 0, schedule);
  }

  /** Asks to close a cut-off whose time has come. Repeat it like {@link #requestRemoval}. */
  public String requestCutoffClose(Instant time) {
    return changeCutoffs(CutoffRequest.Kind.CLOSE, time, 0, null);
  }

  /** Asks to drop and erase a cut-off, if it exists. Repeat it like {@link #requestRemoval}. */
  public String requestCutoffDrop(Instant time) {
    return changeCutoffs(CutoffRequest.Kind.DROP, time, 0, null);
  }

  private String changeCutoffs(
      CutoffRequest.Kind kind,
      Instant time,
      long closeAfterSeconds,
      @Nullable CutoffSchedule schedule) {
    var request =
        new CutoffRequest(kind, CutoffInfo.toUnixSeconds(time), closeAfterSeconds, schedule);

    return callSeeds(FrameType.CHANGE_CUTOFFS, request.encode()).decodeText();
  }

  /** Returns the cut-offs in a seed's ring, in the order of their times. */
  public List<CutoffInfo> listCutoffs() {
    long nowUnixMillis = System.currentTimeMillis();
    return getTopology().ring().getCutoffs().cutoffs().stream()
        .map(cutoff -> CutoffInfo.fromEntry(cutoff, nowUnixMillis))
        .toList();
  }

  /** Returns the daily schedule in a seed's ring, if there is one. */
  public Optional<CutoffSchedule> getCutoffSchedule() {
    return Optional.ofNullable(getTopology().ring().getCutoffs().schedule());
  }

  /** Asks to abort the ring change of a joint epoch. Repeat it like {@link #requestRemoval}. */
  public String requestAbort(int jointEpoch) {
    return callSeeds(FrameType.ABORT_CHANGE, new ByteSink().putInt(jointEpoch).toBuffer())
        .decodeText();
  }

  /**
   * Sends one request to one node; the future has its reply, whatever the status.
   *
   * @hidden
   */
  public CompletableFuture<Frame> call(Address address, FrameType type, ByteBuffer body) {
    return call(new Target(address, Link.ANY_DISK, 0), type, body);
  }

  /**
   * As {@link #call}, but only that member's disk may answer, and the ring's epoch is sent.
   *
   * @hidden
   */
  public CompletableFuture<Frame> callMember(
      Topology topology, Member member, FrameType type, ByteBuffer body) {
    Topology.Endpoint endpoint = topology.endpoints().get(member.diskId());
    if (endpoint == null) {
      return CompletableFuture.failedFuture(
          new LumenException(Outcome.UNAVAILABLE, "no address is known for " + member.name()));
    }
    return call(
        new Target(endpoint.address(), member.diskId(), topology.ring().getEpoch()), type, body);
  }

  private CompletableFuture<Frame> call(Target target, FrameType type, ByteBuffer body) {
    Address address = target.address();
    return eventLoop.submit(
        () -> {
          var result = new CompletableFuture<Frame>();
          Link link = links.computeIfAbsent(target, this::createLink);
          link.call(
              address,
              type,
              body,
              (unused, reply) -> {
                if (reply != null) {
                  result.complete(reply.copy());
                } else {
                  result.completeExceptionally(
                      new LumenException(
                          Outcome.UNAVAILABLE, address + ": " + link.getFailureReason()));
                }
              });
          link.closeAfterStepTimeout(options.timeout().toNanos(), result::isDone);
          return result;
        });
  }

  private Link createLink(Target target) {
    return new Link(eventLoop.getScheduler(), eventLoop.getNetwork(), target, target.diskId());
  }

  private Frame callSeeds(FrameType type, ByteBuffer body) {
    List<LumenException> failures = new ArrayList<>();
    List<String> refusals = new ArrayList<>();
    for (Address seed : seeds) {
      try {
        Frame reply = eventLoop.await(() -> call(seed, type, body));
        if (reply.status() == Status.OK) {
          if (!refusals.isEmpty()) {
            seeds = Stream.concat(Stream.of(seed), options.seeds().stream()).distinct().toList();
          }
          return reply;
        }
        refusals.add(reply.decodeText());
        if (!QUERY_TYPES.contains(type) || refusals.size() == MAX_REFUSAL_COUNT) {
          break;
        }
      } catch (LumenException e) {
        failures.add(e);
      }
    }
    if (!refusals.isEmpty()) {
      throw new RefusedException(refusals.get(0));
    }
    failures.stream().skip(1).forEach(failures.get(0)::addSuppressed);
    throw failures.get(0);
  }

  @Override
  public void close() {
    eventLoop.close();
  }
}
