package io.lumen.quorum;

import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Collects the key lists of a quorum of homes. An acknowledged key is in at least one of them. */
public final class ListRound extends Round {
  /** Receives each voter's list. */
  public interface ListListener extends Listener {
    /** {@code reply} is a reply to LIST_VERSIONS, and is valid only during the call. */
    void onList(int homeIndex, ByteBuffer reply);
  }

  /** A stalled home's link retains the round for seconds, but must not retain its result. */
  private static final class ListenerReference implements Listener {
    private @Nullable ListListener target;

    ListenerReference(ListListener target) {
      this.target = target;
    }

    ListListener getTarget() {
      return Objects.requireNonNull(target);
    }

    @Override
    public void onEnd(Result result) {
      ListListener listener = getTarget();
      target = null;
      listener.onEnd(result);
    }

    @Override
    public void onForbidden(String reason) {
      getTarget().onForbidden(reason);
    }
  }

  private final ListenerReference listener;

  ListRound(HomeGroup homes, ListListener listener) {
    this(homes, new ListenerReference(listener));
  }

  private ListRound(HomeGroup homes, ListenerReference listener) {
    super(homes, homes.getReplicaSet().fence(), listener);
    this.listener = listener;
  }

  @Override
  void acceptVote(int homeIndex, ByteBuffer body) {
    listener.getTarget().onList(homeIndex, body);
  }

  @Override
  void onQuorum(int mask) {
    end(Result.COMPLETE);
  }
}
