package io.lumen.replication;

import io.lumen.peer.Call;
import io.lumen.peer.Committer;
import io.lumen.protocol.Status;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one connection that wait for a commit. One ACKNOWLEDGE frame covers all of them
 * that have no exceptions.
 *
 * <p>Invariant: a request that was rejected or has exceptions gets a reply of its own before any
 * later acknowledgement, so a cumulative one never covers it.
 */
public final class Acknowledgements {
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();

  /** {@code exceptions} is null if the home has stored the write without voting. */
  private record Entry(Call call, long commit, @Nullable ByteBuffer exceptions) {
    boolean isPlainVote() {
      return exceptions != null && !exceptions.hasRemaining();
    }
  }

  void add(Committer committer, Call call, long commit, @Nullable ByteBuffer exceptions) {
    Entry last = entries.peekLast();
    boolean isWaiting = last != null && last.commit() >= commit;
    if (isWaiting) {
      committer.recordStream(call.caller());
    }
    int byteCount = call.byteCount();
    if (exceptions != null && last != null && last.commit() == commit && last.isPlainVote()) {
      byteCount += entries.removeLast().call().byteCount();
    }
    var entry = new Entry(call.withByteCount(byteCount), commit, exceptions);
    entries.add(entry);
    if (!isWaiting || !entry.isPlainVote()) {
      committer.runWhenDurable(
          commit,
          exceptions == null ? 0 : exceptions.remaining(),
          () -> release(committer.getDurableCommit()));
    }
  }

  private void release(long durableCommit) {
    while (!entries.isEmpty() && entries.getFirst().commit() <= durableCommit) {
      Entry entry = entries.removeFirst();
      if (entry.exceptions() == null) {
        entry.call().replyPaced(Status.NOT_VOTING);
      } else {
        entry.call().acknowledge(entry.exceptions());
      }
    }
  }
}
