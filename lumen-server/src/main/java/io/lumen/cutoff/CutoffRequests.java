package io.lumen.cutoff;

import io.lumen.network.Scheduler;
import io.lumen.ring.Cutoff;
import io.lumen.ring.CutoffList;
import io.lumen.ring.CutoffRequest;
import io.lumen.ring.CutoffSchedule;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import io.lumen.storage.KeySpace;
import io.lumen.storage.KeySpaces;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The changes of cut-offs that operators are waiting for. Commands repeat their requests. */
public final class CutoffRequests {
  /** The time in which every node should learn of a cut-off. One that does not may abstain. */
  static final long MIN_LEAD_SECONDS = 15;

  /** What must remain of that when the ring lists it. */
  static final long MIN_LISTING_LEAD_SECONDS = 5;

  /** A request to close waits for the cut-off's time if that is this near. */
  private static final long MAX_CLOSE_LEAD_SECONDS = 5;

  /** A seed whose clock differs more from the median does not change the schedule. */
  static final long MAX_CLOCK_SKEW_SECONDS = 60;

  private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final class Pending {
    long lastRequestNanos;
    String refusal = "";
  }

  private final Scheduler scheduler;
  private final KeySpaces spaces;
  private final Map<CutoffRequest, Pending> requests = new LinkedHashMap<>();

  private final Function<Ring, ReportPoller> pollerProvider;

  /**
   * The latest request that was described, and the homes that it waits for. They outlast an epoch,
   * because a command takes any change of its wait reason for progress.
   */
  private @Nullable CutoffRequest describedRequest;

  private List<Member> awaitedHomes = List.of();

  CutoffRequests(
      Scheduler scheduler, KeySpaces spaces, Function<Ring, ReportPoller> pollerProvider) {
    this.pollerProvider = pollerProvider;
    this.spaces = spaces;
    this.scheduler = scheduler;
  }

  /** Returns whether {@code list} shows the change that {@code request} asks for. */
  public static boolean isApplied(CutoffRequest request, CutoffList list) {
    Cutoff cutoff = list.findCutoff(request.time());
    return switch (request.kind()) {
      case CREATE ->
          cutoff != null
              && !cutoff.isDaily()
              && cutoff.storedState() != Cutoff.State.FAILED
              && cutoff.closeTime() == request.time() + request.closeAfterSeconds();
      case SCHEDULE -> Objects.equals(request.schedule(), list.schedule());
      case CLOSE -> cutoff != null && cutoff.storedState() == Cutoff.State.CLOSED;
      case DROP -> cutoff == null;
    };
  }

  /** Returns what a registered request is waiting for. */
  public String describeWait(CutoffRequest request, Ring ring) {
    if (!ring.isStable()) {
      return "waiting for the end of the ring change of epoch " + ring.getEpoch();
    }
    return switch (request.kind()) {
      case CREATE, SCHEDULE ->
          "checking the capacity of two homes of each partition"
              + describeAwaitedHomes(request, ring);
      case CLOSE ->
          "storing the result on two homes of each partition; the seed has %d records"
                  .formatted(countResultRecords(ring.getCutoffs().findCutoff(request.time())))
              + describeAwaitedHomes(request, ring);
      case DROP -> "agreeing on the next epoch";
    };
  }

  private String describeAwaitedHomes(CutoffRequest request, Ring ring) {
    ReportPoller reports = pollerProvider.apply(ring);
    reports.pollActively();
    awaitedHomes =
        Objects.requireNonNullElse(
            reports.findAwaitedHomes(),
            request.equals(describedRequest) ? awaitedHomes : List.of());
    describedRequest = request;
    return awaitedHomes.isEmpty()
        ? ""
        : awaitedHomes.stream()
            .map(Member::name)
            .collect(Collectors.joining(", ", "; waiting for an answer from ", ""));
  }

  private long countResultRecords(@Nullable Cutoff cutoff) {
    KeySpace space =
        cutoff == null ? null : spaces.findSpace(new LocalCutoff(cutoff).getResultSpaceId());
    return space == null ? 0 : space.getRecordCount();
  }

  /** Registers or renews a request that is not applied. Returns why it is refused, or empty. */
  public String registerRequest(CutoffRequest request, Ring ring) {
    Pending pending = requests.get(request);
    String refusal =
        pending != null && !pending.refusal.isEmpty()
            ? pending.refusal
            : checkRequest(request, ring, pending == null);
    if (refusal.isEmpty()) {
      requests.computeIfAbsent(request, _ -> new Pending()).lastRequestNanos = scheduler.getNanos();
    } else {
      requests.remove(request);
    }
    return refusal;
  }

  private String checkRequest(CutoffRequest request, Ring ring, boolean isNew) {
    Cutoff cutoff = ring.getCutoffs().findCutoff(request.time());
    CutoffSchedule schedule = request.schedule();
    long nowMillis = scheduler.getUnixMillis();
    long leadSeconds = request.time() - nowMillis / 1000;
    if (schedule != null && !schedule.hasKnownZone()) {
      return "the node's JDK does not know the time zone '%s'".formatted(schedule.zoneId());
    } else if (request.kind() == CutoffRequest.Kind.DROP) {
      if (leadSeconds > 0 && ring.getCutoffs().hasScheduled(request.time())) {
        return "the daily cut-off at %d is %d s ahead, and is tried again if it has failed; to cancel it, run 'lumen cutoff schedule --end'"
            .formatted(request.time(), leadSeconds);
      }
    } else if (request.kind() == CutoffRequest.Kind.CLOSE) {
      if (cutoff == null) {
        return Cutoff.describeAbsence(request.time());
      } else if (cutoff.storedState() == Cutoff.State.FAILED) {
        return cutoff.describeState(nowMillis);
      } else if (leadSeconds > MAX_CLOSE_LEAD_SECONDS) {
        return cutoff.describeState(nowMillis)
            + ", and cannot close before its time, in %d s".formatted(leadSeconds);
      }
    } else if (request.kind() == CutoffRequest.Kind.CREATE) {
      if (cutoff != null && cutoff.storedState() != Cutoff.State.FAILED && !isOpenDaily(cutoff)) {
        return "the cut-off at %d exists %s: closeAfterSeconds=%d"
            .formatted(
                cutoff.time(),
                cutoff.isDaily() ? "as a daily one" : "with another delay",
                cutoff.closeTime() - cutoff.time());
      } else if (leadSeconds < (isNew ? MIN_LEAD_SECONDS : MIN_LISTING_LEAD_SECONDS)) {
        return (isNew
                ? "a cut-off must be at least " + MIN_LEAD_SECONDS + " s ahead"
                : "the ring could not list the cut-off in time")
            + ": cutoffTime=%d, nodeTime=%d".formatted(request.time(), nowMillis / 1000);
      } else if (ring.getCutoffs().cutoffs().size() >= CutoffList.MAX_COUNT) {
        return "there are %d cut-offs already; drop one".formatted(CutoffList.MAX_COUNT);
      }
    }
    return "";
  }

  /** Forgets the requests that are applied, so that none undoes a later change, or abandoned. */
  void removeEndedRequests(CutoffList list) {
    long nowNanos = scheduler.getNanos();
    requests
        .entrySet()
        .removeIf(
            it ->
                isApplied(it.getKey(), list)
                    || (it.getKey().kind() == CutoffRequest.Kind.CLOSE
                        && !isOpen(list, it.getKey().time()))
                    || nowNanos - it.getValue().lastRequestNanos > LIFETIME_NANOS);
  }

  private static boolean isOpen(CutoffList list, long time) {
    Cutoff cutoff = list.findCutoff(time);
    return cutoff != null && cutoff.storedState() == Cutoff.State.OPEN;
  }

  private static boolean isOpenDaily(Cutoff cutoff) {
    return cutoff.isDaily() && cutoff.storedState() == Cutoff.State.OPEN;
  }

  boolean isEmpty() {
    return requests.isEmpty();
  }

  boolean isCloseRequested(long time) {
    return requests.keySet().stream()
        .anyMatch(it -> it.kind() == CutoffRequest.Kind.CLOSE && it.time() == time);
  }

  /** Returns the list with the first request that can be applied, or else unchanged. */
  CutoffList planList(ReportPoller reports) {
    Ring ring = reports.getRing();
    for (Map.Entry<CutoffRequest, Pending> entry : requests.entrySet()) {
      CutoffRequest request = entry.getKey();
      Pending pending = entry.getValue();
      if (pending.refusal.isEmpty()) {
        pending.refusal = checkRequest(request, ring, false);
      }
      if (pending.refusal.isEmpty() && request.kind() != CutoffRequest.Kind.CLOSE) {
        CutoffList next = applyRequest(request, ring);
        String refusal = checkAdmission(request, next, reports);
        if ("".equals(refusal)) {
          return next;
        }
        pending.refusal = Objects.requireNonNullElse(refusal, "");
      }
    }
    return ring.getCutoffs();
  }

  /** Returns a refusal, an empty string, or null while reports are missing. */
  private @Nullable String checkAdmission(
      CutoffRequest request, CutoffList next, ReportPoller reports) {
    long now = scheduler.getUnixMillis() / 1000;
    var admission = new CutoffAdmission(reports, now);
    if (request.kind() != CutoffRequest.Kind.SCHEDULE) {
      return request.kind() == CutoffRequest.Kind.CREATE
          ? admission.checkList(next, request.time())
          : "";
    } else if (!reports.pollActively() || reports.getMedianClock() == 0) {
      return null;
    } else if (Math.abs(now - reports.getMedianClock()) > MAX_CLOCK_SKEW_SECONDS) {
      return "the seed's clock differs from the members': nodeTime=%d, medianTime=%d"
          .formatted(now, reports.getMedianClock());
    }
    return request.schedule() == null ? "" : admission.checkList(next, Long.MAX_VALUE);
  }

  private CutoffList applyRequest(CutoffRequest request, Ring ring) {
    CutoffList list = ring.getCutoffs();
    long time = request.time();
    long now = scheduler.getUnixMillis() / 1000;
    return switch (request.kind()) {
      case CREATE -> {
        // A daily cut-off becomes a single one, and keeps the homes' answers.
        Cutoff listed = list.findCutoff(time);
        int epoch =
            listed != null && isOpenDaily(listed) ? listed.createdEpoch() : ring.getEpoch() + 1;
        yield list.putCutoff(
            Cutoff.createOpen(time, time + request.closeAfterSeconds(), epoch, false));
      }
      case SCHEDULE -> replaceSchedule(list, request.schedule(), now + MIN_LEAD_SECONDS - 1);
      case DROP -> list.removeCutoffs(it -> it.time() == time);
      case CLOSE -> list;
    };
  }

  /**
   * An open daily cut-off after {@code scheduledTime} stays only if the new schedule has its time.
   * Homes may already keep readings for it, so it could not be listed again.
   */
  private static CutoffList replaceSchedule(
      CutoffList list, @Nullable CutoffSchedule schedule, long scheduledTime) {
    CutoffList next = list.withSchedule(schedule, schedule == null ? 0 : scheduledTime);
    for (Cutoff cutoff : list.cutoffs()) {
      long time = cutoff.time();
      if (cutoff.isDaily() && time > scheduledTime && cutoff.attempts().isEmpty()) {
        next =
            schedule != null
                    && cutoff.storedState() == Cutoff.State.OPEN
                    && schedule.findTimeAfter(time - 1) == time
                ? next.putCutoff(
                    Cutoff.createOpen(
                        time, time + schedule.closeAfterSeconds(), cutoff.createdEpoch(), true))
                : next.removeCutoffs(cutoff::equals);
      }
    }
    return next;
  }
}
