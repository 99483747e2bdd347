package io.lumen.bench;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Records;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;

/**
 * The highest of the {@link Serials} that was acknowledged or read for each meter of a run. No
 * later read may return less, whatever has crashed since.
 *
 * <p>The file is a magic number, a range count, and for each range its meter count and then each
 * slot's 32-bit meter number and 64-bit mark.
 */
public final class HighWaterMarks {
  private static final long MAGIC = 0x4C554D454E484D32L; // "LUMENHM2"
  private static final int KEYS_PER_REQUEST = 256;
  private static final int MAX_PENDING_REQUESTS = 32;
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private record Part(int count, IntUnaryOperator meters, IntToLongFunction marks) {}

  private record PendingRead(
      Part part, int[] slots, RecordList keys, CompletableFuture<RecordList> answers) {}

  private final List<Part> parts;

  private HighWaterMarks(List<Part> parts) {
    this.parts = parts;
  }

  static HighWaterMarks of(List<MeterLedger> ledgers) {
    return new HighWaterMarks(
        ledgers.stream()
            .map(
                ledger ->
                    new Part(
                        ledger.getRange().count(),
                        ledger.getRange()::getMeter,
                        ledger::getHighWaterMark))
            .toList());
  }

  /** Reads a file that {@link #save} wrote. */
  public static HighWaterMarks load(Path file) throws IOException {
    long fileSize = Files.size(file);
    try (var input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      if (fileSize < Long.BYTES + Integer.BYTES || input.readLong() != MAGIC) {
        throw new IOException(file + " was not written by bench --save-marks");
      }
      List<Part> parts = new ArrayList<>();
      for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
        int count = input.readInt();
        if (count < 0 || count > fileSize / Long.BYTES) {
          throw new IOException(file + " is truncated: meterCount=" + count);
        }
        int[] meters = new int[count];
        long[] marks = new long[count];
        for (int slot = 0; slot < marks.length; slot++) {
          meters[slot] = input.readInt();
          marks[slot] = input.readLong();
        }
        parts.add(new Part(count, slot -> meters[slot], slot -> marks[slot]));
      }
      return new HighWaterMarks(parts);
    }
  }

  /** Writes the marks and closes the stream. */
  public void save(OutputStream stream) throws IOException {
    try (var output = new DataOutputStream(new BufferedOutputStream(stream))) {
      output.writeLong(MAGIC);
      output.writeInt(parts.size());
      for (Part part : parts) {
        output.writeInt(part.count());
        for (int slot = 0; slot < part.count(); slot++) {
          output.writeInt(part.meters().applyAsInt(slot));
          output.writeLong(part.marks().applyAsLong(slot));
        }
      }
    }
  }

  /**
   * Reads every meter that has a mark, adds each wrong answer to {@code violations}, and returns
   * the number of meters checked.
   *
   * @throws LumenException if one request keeps failing for {@code retryTimeout}
   */
  public long verify(Transport transport, Duration retryTimeout, Violations violations) {
    var data = new MeterData(Limits.MAX_VALUE_BYTES);
    var pending = new ArrayDeque<PendingRead>();
    long checkedCount = 0;
    for (Part part : parts) {
      for (int slot = 0; slot < part.count(); ) {
        var keys = new RecordList();
        int[] slots = new int[KEYS_PER_REQUEST];
        for (; slot < part.count() && keys.size() < slots.length; slot++) {
          if (part.marks().applyAsLong(slot) != Records.ABSENT) {
            slots[keys.size()] = slot;
            keys.addKey(data.getKey(), 0, data.encodeKey(part.meters().applyAsInt(slot)));
          }
        }
        checkedCount += keys.size();
        pending.add(new PendingRead(part, slots, keys, transport.read(keys)));
        if (pending.size() == MAX_PENDING_REQUESTS) {
          checkAnswers(pending.remove(), transport, retryTimeout, data, violations);
        }
      }
    }
    pending.forEach(read -> checkAnswers(read, transport, retryTimeout, data, violations));
    return checkedCount;
  }

  private static void checkAnswers(
      PendingRead read,
      Transport transport,
      Duration retryTimeout,
      MeterData data,
      Violations violations) {
    RecordList answers = awaitAnswers(read, transport, System.nanoTime() + retryTimeout.toNanos());
    for (int index = 0; index < read.keys().size(); index++) {
      int meter = read.part().meters().applyAsInt(read.slots()[index]);
      long mark = read.part().marks().applyAsLong(read.slots()[index]);
      String violation =
          MeterLedger.checkRecord(data, meter, mark, answers.getBuffer(), answers.getOffset(index));
      if (violation != null) {
        violations.add("verify", meter, answers.getSequence(index), violation);
      }
    }
  }

  private static RecordList awaitAnswers(PendingRead read, Transport transport, long deadline) {
    for (var answers = read.answers(); ; answers = transport.read(read.keys())) {
      try {
        return answers.join();
      } catch (CompletionException e) {
        if (System.nanoTime() - deadline >= 0) {
          throw e.getCause() instanceof LumenException cause ? cause : e;
        }
        LoadRun.sleepUntil(System.nanoTime() + RETRY_NANOS);
      }
    }
  }
}
