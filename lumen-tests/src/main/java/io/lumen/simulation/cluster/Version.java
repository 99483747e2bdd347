package io.lumen.simulation.cluster;

import io.lumen.client.RecordList;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Records;
import io.lumen.protocol.WriterTimes;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One reading, deletion or reset of a meter, which may be sent any number of times. */
public final class Version {
  /** A version to write, with the receive time that it restores; 0 asks for the homes' clocks. */
  record Row(Version version, long receiveTime) {
    /** Returns the time that a home stores for it while its clock is {@code unixMillis}. */
    long resolveTime(long unixMillis) {
      if (version.hasWriterTime) {
        return version.foreignReceiveTime;
      }
      return receiveTime == 0 ? unixMillis / 1000 : Math.min(receiveTime, unixMillis / 1000);
    }

    void addTo(RecordList records) {
      KeyVersion written = version.keyVersion;
      if (version.hasWriterTime) {
        Instant time = Instant.ofEpochSecond(version.foreignReceiveTime);
        records.add(
            version.meter.key, written.generation(), written.sequence(), time, version.value);
        return;
      } else if (written.hasReading()) {
        records.add(version.meter.key, written.generation(), written.sequence(), version.value);
      } else {
        records.addTombstone(version.meter.key, written.generation(), written.sequence());
      }
      if (receiveTime != 0) {
        int offset = records.getOffset(records.size() - 1);
        Records.setRestoredReceiveTime(records.getBuffer(), offset, receiveTime);
      }
    }
  }

  final Meter meter;
  final KeyVersion keyVersion;
  final byte[] value;

  /** The receive time that every attempt restores, or 0. */
  long foreignReceiveTime;

  /** Whether {@link #foreignReceiveTime} is sent as the writer's time. */
  boolean hasWriterTime;

  /** Whether a home's clock may have been behind {@link #foreignReceiveTime}, and so limited it. */
  boolean mayHaveEarlierTime;

  /** No home can have stored it with an earlier time, in Unix seconds. */
  long minTime = Long.MAX_VALUE;

  /** When an attempt first ended as SAVED. */
  long savedNanos = Long.MAX_VALUE;

  /** Whether an attempt ended as SAVED before its router wrote a higher version. */
  boolean isSavedByVote;

  /** Whether a read has returned it, or two homes hold it at the end. */
  boolean hasWon;

  /** Whether it stands for a conflict marker, which no client writes. */
  boolean isConflictMarker;

  boolean hasConflictOutcome;
  int attemptCount;
  private int refusalCount;
  private boolean hasAppeared;

  /** The port or connection of all attempts, or null if they had several. */
  private @Nullable Object onlySender;

  private long firstAttemptIndex;
  private final Map<@Nullable Gateway, Long> lastAttemptIndexesByGateway = new HashMap<>();

  Version(Meter meter, KeyVersion keyVersion, byte[] value) {
    this.meter = meter;
    this.keyVersion = keyVersion;
    this.value = value;
  }

  Row toRow() {
    return new Row(this, foreignReceiveTime);
  }

  /** Returns the size of its encoded record. */
  int computeSize() {
    return Records.computeSize(
        meter.key.length,
        keyVersion.generation(),
        hasWriterTime ? foreignReceiveTime : WriterTimes.NONE,
        value.length);
  }

  /** {@code attemptIndex} rises with each attempt of any version. */
  void recordAttempt(@Nullable Gateway gateway, @Nullable Object sender, long attemptIndex) {
    lastAttemptIndexesByGateway.put(gateway, attemptIndex);
    if (attemptCount++ == 0) {
      onlySender = sender;
      firstAttemptIndex = attemptIndex;
    } else if (!Objects.equals(onlySender, sender)) {
      onlySender = null;
    }
  }

  /** Returns whether every attempt was passed to {@code sender}, after {@code attemptIndex}. */
  boolean isOrderedAfter(Object sender, long attemptIndex) {
    return sender.equals(onlySender) && firstAttemptIndex > attemptIndex;
  }

  /** Returns whether any attempt was passed to {@code gateway} after {@code attemptIndex}. */
  boolean hasAttemptAfter(Gateway gateway, long attemptIndex) {
    return lastAttemptIndexesByGateway.getOrDefault(gateway, Long.MIN_VALUE) > attemptIndex;
  }

  /** Returns whether any attempt to write this version was, or still may be, applied. */
  boolean mayExist() {
    return attemptCount > refusalCount;
  }

  void recordRefusal() {
    refusalCount++;
    checkAppearance();
  }

  /** Records that a read, a table or a disk has shown this version. */
  void recordAppearance() {
    hasAppeared = true;
    checkAppearance();
  }

  private void checkAppearance() {
    Invariant.P6.check(mayExist() || !hasAppeared, "%s was refused, but has appeared", this);
  }

  /** Adds this version to a write whose outcome is not checked. */
  public void addUncheckedAttempt(RecordList records) {
    recordAttempt(null, null, 0);
    minTime = 0;
    toRow().addTo(records);
  }

  @Override
  public String toString() {
    return "%s#%s%s".formatted(meter, keyVersion, isConflictMarker ? " (marker)" : "");
  }
}
