package io.lumen.cutoff;

import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeState;
import io.lumen.network.Link;
import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import io.lumen.ring.Member;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks several homes for one page each, and repeats failed requests until it is closed.
 *
 * <p>Invariant: a source has at most one pending request, whose reply counts however late it is.
 */
final class PageFetch {
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** As long as a catch-up waits for its second source. */
  static final long OVERDUE_NANOS = TimeUnit.SECONDS.toNanos(2);

  final Page.Request request;
  final long startNanos;
  private final NodeContext context;
  private final PeerLinks links;
  private final List<Member> sources = new ArrayList<>();
  private final Consumer<PageFetch> listener;
  private final Map<Member, Page> pages = new LinkedHashMap<>();
  private final Set<Member> pendingSources = new HashSet<>();
  private long renewalNanos;
  private boolean isClosed;

  /** {@code listener} is called after each reply and each failure. */
  PageFetch(
      NodeContext context,
      PeerLinks links,
      List<Member> sources,
      Page.Request request,
      Consumer<PageFetch> listener) {
    this.context = context;
    this.links = links;
    this.request = request;
    this.listener = listener;
    startNanos = context.scheduler.getNanos();
    renewalNanos = startNanos;
    addSources(sources);
  }

  /** Asks those of {@code members} that it has not asked yet. */
  void addSources(List<Member> members) {
    for (Member member : members) {
      if (!sources.contains(member)) {
        sources.add(member);
        pendingSources.add(member);
        requestPage(member);
      }
    }
  }

  /**
   * Asks again the sources that have answered without the partitions, or before their refresh. It
   * does so at most once in {@link #OVERDUE_NANOS}.
   */
  void renewPages() {
    if (context.scheduler.getNanos() - renewalNanos > OVERDUE_NANOS) {
      renewalNanos = context.scheduler.getNanos();
      for (Member source : pages.keySet()) {
        if (!pages.get(source).isRefreshed() && pendingSources.add(source)) {
          requestPage(source);
        }
      }
    }
  }

  int getSourceCount() {
    return sources.size();
  }

  /** Returns the pages of the sources that hold the requested partitions. */
  List<Page> getHeldPages() {
    return pages.values().stream().filter(Page::isHeld).toList();
  }

  void close() {
    isClosed = true;
  }

  boolean isOverdue() {
    return context.scheduler.getNanos() - startNanos > OVERDUE_NANOS;
  }

  /** Returns the pages so far, in their order of arrival. */
  Map<Member, Page> getPages() {
    return pages;
  }

  /** Returns the sources that have not answered, if the fetch is overdue. */
  List<Member> findOverdueSources() {
    return sources.stream().filter(source -> isOverdue() && !pages.containsKey(source)).toList();
  }

  /** Returns the part of the latency that the distance to the answering sources causes. */
  long findMaxRoundTripNanos() {
    return pages.keySet().stream()
        .map(source -> links.getLink(source.diskId()))
        .filter(Link::isEstablished)
        .mapToLong(Link::getMinLatencyNanos)
        .reduce(0, Math::max);
  }

  /** Returns whether every source has answered, or is not known to run. */
  boolean isSettled() {
    return sources.stream().allMatch(source -> pages.containsKey(source) || !isRunning(source));
  }

  private boolean isRunning(Member source) {
    NodeInfo node = context.directory.getView().find(source.diskId());
    return node != null && node.state() != NodeState.DOWN;
  }

  private void requestPage(Member source) {
    if (!isClosed) {
      links.call(
          source.diskId(),
          FrameType.FETCH_CUTOFF,
          request.encode(),
          (_, reply) -> handleReply(source, reply));
    }
  }

  private void handleReply(Member source, @Nullable Frame reply) {
    if (isClosed) {
      return;
    } else if (reply != null && reply.status() == Status.OK) {
      pendingSources.remove(source);
      pages.put(source, Page.decode(new ByteSource(reply.copy().body()), request));
    } else {
      context.scheduler.schedule(RETRY_NANOS, () -> requestPage(source));
    }
    listener.accept(this);
  }
}
