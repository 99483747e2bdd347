package io.lumen.ring;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A ring's cut-offs and their schedule.
 *
 * @param cutoffs in the order of their times, which are distinct
 * @param scheduledTime the Unix seconds up to which the schedule has listed its cut-offs, or 0
 */
public record CutoffList(
    List<Cutoff> cutoffs, @Nullable CutoffSchedule schedule, long scheduledTime) {
  public static final CutoffList EMPTY = new CutoffList(List.of(), null, 0);

  /** Bounds the cut-offs that operators create, and those that a schedule keeps. */
  public static final int MAX_COUNT = 100;

  public CutoffList {
    cutoffs = cutoffs.stream().sorted(Comparator.comparingLong(Cutoff::time)).toList();
  }

  public @Nullable Cutoff findCutoff(long time) {
    return cutoffs.stream().filter(it -> it.time() == time).findFirst().orElse(null);
  }

  /** Returns the time of the latest cut-off that is closed, or 0. It runs for each batch. */
  public long findLatestClosedTime() {
    for (int index = cutoffs.size() - 1; index >= 0; index--) {
      if (cutoffs.get(index).storedState() == Cutoff.State.CLOSED) {
        return cutoffs.get(index).time();
      }
    }
    return 0;
  }

  /** Returns whether the schedule has listed {@code time}, and will not list it again. */
  public boolean hasScheduled(long time) {
    return schedule != null
        && time <= scheduledTime
        && schedule.hasKnownZone()
        && schedule.findTimeAfter(time - 1) == time;
  }

  /** Returns whether the schedule's first cut-off after {@code unixSeconds} is listed as open. */
  public boolean isNextDailyCutoffOpen(long unixSeconds) {
    Cutoff next =
        schedule == null || !schedule.hasKnownZone()
            ? null
            : findCutoff(schedule.findTimeAfter(unixSeconds));
    return next != null && next.storedState() == Cutoff.State.OPEN;
  }

  /** Returns a copy in which {@code cutoff} replaces any other of its time. */
  public CutoffList putCutoff(Cutoff cutoff) {
    Stream<Cutoff> others = cutoffs.stream().filter(it -> it.time() != cutoff.time());
    return new CutoffList(
        Stream.concat(others, Stream.of(cutoff)).toList(), schedule, scheduledTime);
  }

  public CutoffList removeCutoffs(Predicate<Cutoff> filter) {
    return new CutoffList(
        cutoffs.stream().filter(filter.negate()).toList(), schedule, scheduledTime);
  }

  public CutoffList withSchedule(@Nullable CutoffSchedule newSchedule, long newScheduledTime) {
    return new CutoffList(cutoffs, newSchedule, newScheduledTime);
  }

  /** Returns a copy in which every cut-off without a final result has failed. */
  public CutoffList failUnclosed(String cause) {
    return new CutoffList(
        cutoffs.stream().map(it -> it.isUnclosed() ? it.markFailed(cause, List.of()) : it).toList(),
        schedule,
        scheduledTime);
  }

  void encode(ByteSink sink) {
    sink.putInt(cutoffs.size());
    cutoffs.forEach(cutoff -> cutoff.encode(sink));
    sink.putBoolean(schedule != null);
    if (schedule != null) {
      schedule.encode(sink);
    }
    sink.putLong(scheduledTime);
  }

  static CutoffList decode(ByteSource source) {
    return new CutoffList(
        Cutoff.decodeList(source),
        source.getBoolean() ? CutoffSchedule.decode(source) : null,
        source.getLong());
  }
}
