package io.lumen.resp;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.gateway.Backend;
import io.lumen.gateway.Failures;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.routing.ReadResult;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The second read of the keys of a pipeline's first unanswered command, whose first results are
 * below the version for which an earlier write of the connection was rejected.
 *
 * <p>Later writes have waited only for the first read. If one has replaced that version, no home
 * has the right answer any more, and the command fails.
 */
final class RepeatedRead {
  private final RecordList keys = new RecordList();
  private final Map<ByteBuffer, Integer> indexesByKey = new HashMap<>();
  private boolean isDone;
  private @Nullable LumenException failure;

  void addKey(byte[] key) {
    if (indexesByKey.putIfAbsent(ByteBuffer.wrap(key), keys.size()) == null) {
      keys.addKey(key);
    }
  }

  /**
   * Passes the results to {@code writes}, unless it fails. {@code onEnd} may run before this
   * returns.
   *
   * @param commandRuns supplies the run of each unanswered command
   */
  void start(
      Backend backend,
      Supplier<Collection<Run>> commandRuns,
      OverlappedWrites writes,
      Runnable onEnd) {
    Failures.requireSuccess(
        backend
            .readEach(keys)
            .thenAccept(
                read -> {
                  finishRead(read, commandRuns.get(), writes);
                  onEnd.run();
                }));
  }

  private void finishRead(ReadResult read, Collection<Run> commandRuns, OverlappedWrites writes) {
    RecordList stored = read.records();
    failure = read.findVersionFailure(0, keys.size());
    if (failure == null
        && commandRuns.stream().distinct().anyMatch(run -> hasWritten(run, stored))) {
      failure =
          new LumenException(
              Outcome.TIMEOUT,
              "a later write of this pipeline has replaced the version to read; it is safe to retry");
    }
    for (int index = 0; failure == null && index < keys.size(); index++) {
      int keyHash = (int) Records.hashKey(stored.getBuffer(), stored.getOffset(index));
      writes.recordWrite(keyHash, stored, index);
    }
    stored.release();
    isDone = true;
  }

  /** Returns whether {@code run} has sent an unanswered write that is among {@code stored}. */
  private boolean hasWritten(Run run, RecordList stored) {
    if (!run.isWrite || run.state == Run.State.WAITING) {
      return false;
    }
    RecordList written = run.records;
    for (int index = run.getRepliedCount(); index < written.size(); index++) {
      Integer storedIndex = indexesByKey.get(ByteBuffer.wrap(written.getKey(index)));
      if (storedIndex != null
          && Records.isDuplicate(
              written.getBuffer(),
              written.getOffset(index),
              stored.getBuffer(),
              stored.getOffset(storedIndex))) {
        return true;
      }
    }
    return false;
  }

  boolean isDone() {
    return isDone;
  }

  @Nullable LumenException getFailure() {
    return failure;
  }
}
