package io.lumen.cutoff;

import io.lumen.cutoff.Transfer.Kind;
import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeState;
import io.lumen.peer.NodeContext;
import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Decides which homes a {@link Transfer} asks for a page, and whose pages suffice. */
final class SourceQuorum {
  enum Decision {
    WAIT,
    MERGE,
    /** Too few homes hold these partitions. */
    SKIP
  }

  private final NodeContext context;
  private final LocalCutoff local;
  private final Kind kind;
  private final boolean isRequired;
  private final List<Member> allSources;

  /** The sources that have sufficed for the previous page. */
  private List<Member> sources;

  SourceQuorum(
      NodeContext context, LocalCutoff local, ReplicaSet set, Kind kind, boolean isRequired) {
    this.context = context;
    this.local = local;
    this.kind = kind;
    this.isRequired = isRequired;
    Ring ring = Objects.requireNonNull(context.currentRing.getRing());
    // A directory that joins in a recovery may have the last copy of a final result.
    boolean asksJoiners = isRequired && ring.getKind() == Ring.Kind.RECOVERY;
    allSources =
        Stream.concat(
                set.homes().stream().limit(Ring.RACK_COUNT),
                ring.getMembers().stream().filter(it -> asksJoiners && it.isJoining()))
            .filter(home -> home.transition() != Member.Transition.LOST)
            .filter(home -> kind == Kind.COMPUTE_RESULT || home.diskId() != context.getDiskId())
            .toList();
    sources = allSources;
  }

  List<Member> getSources() {
    return sources;
  }

  Decision evaluatePages(PageFetch fetch) {
    boolean hasAskedAll = fetch.getSourceCount() == allSources.size();
    if (fetch.getHeldPages().size() >= getRequiredSourceCount()) {
      return awaitsFurtherSources(fetch) ? Decision.WAIT : Decision.MERGE;
    } else if (fetch.isSettled() && hasAskedAll && maySkip(fetch.getPages().size())) {
      return Decision.SKIP;
    } else if (fetch.isOverdue() || (fetch.isSettled() && !hasAskedAll)) {
      sources = allSources;
      fetch.addSources(allSources);
      fetch.renewPages();
    }
    return Decision.WAIT;
  }

  private int getRequiredSourceCount() {
    return switch (kind) {
      case REFRESH_OPEN -> 0;
      case COPY_RESULT -> 1;
      case COPY_OPEN, COMPUTE_RESULT -> ReplicaSet.QUORUM_SIZE;
    };
  }

  private boolean awaitsFurtherSources(PageFetch fetch) {
    return switch (kind) {
      case REFRESH_OPEN -> lacksRefreshSource(fetch) || !fetch.isSettled();
      case COPY_RESULT -> false;
      case COPY_OPEN, COMPUTE_RESULT ->
          (!fetch.isSettled() && !fetch.isOverdue())
              || (!hasRefreshedQuorum(fetch) && awaitsDecidingHome(fetch));
    };
  }

  /**
   * Returns whether a page is missing from a home that has run during the refresh. That home may
   * have given this one its live records, and have the only copy of a rolled-back open answer.
   */
  private boolean lacksRefreshSource(PageFetch fetch) {
    boolean isLacking = false;
    for (Member source : allSources) {
      NodeInfo node = context.directory.getView().find(source.diskId());
      if (node != null && node.state() != NodeState.SUSPECT && node.state() != NodeState.DOWN) {
        local.refreshSourceDiskIds.add(source.diskId());
      }
      isLacking |=
          local.refreshSourceDiskIds.contains(source.diskId())
              && !fetch.getPages().containsKey(source);
    }
    return isLacking;
  }

  private boolean hasRefreshedQuorum(PageFetch fetch) {
    return fetch.getHeldPages().stream().filter(Page::isRefreshed).count()
        >= getRequiredSourceCount();
  }

  /** Asks all homes, and returns whether the page of one that is not {@code DOWN} is missing. */
  boolean awaitsRunningHome(PageFetch fetch) {
    fetch.addSources(allSources);
    return !fetch.isSettled();
  }

  /**
   * The same, but a closing also waits for a home that is {@code DOWN}, until the ring has replaced
   * it. A copy cannot, because it delays that ring change.
   */
  boolean awaitsDecidingHome(PageFetch fetch) {
    return awaitsRunningHome(fetch)
        || (kind == Kind.COMPUTE_RESULT && fetch.getPages().size() < allSources.size());
  }

  /** A ring change loses what it skips, so that needs the answers of a quorum, if there is one. */
  private boolean maySkip(int answerCount) {
    return !isRequired || answerCount >= Math.min(ReplicaSet.QUORUM_SIZE, allSources.size());
  }

  /** Selects the sources of the next page, after the pages of {@code fetch} have sufficed. */
  void retainHolders(PageFetch fetch) {
    if (kind != Kind.REFRESH_OPEN) {
      sources =
          allSources.stream()
              .filter(it -> fetch.getPages().getOrDefault(it, Page.createMissing(0)).isHeld())
              .toList();
    }
  }
}
