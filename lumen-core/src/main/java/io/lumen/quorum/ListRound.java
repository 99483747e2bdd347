package io.lumen.quorum;

import java.nio.ByteBuffer;

/** Collects the key lists of a quorum of homes. An acknowledged key is in at least one of them. */
public final class ListRound extends Round {
  /** Receives each voter's list. */
  public interface ListListener extends Listener {
    /** {@code reply} is a reply to LIST_VERSIONS, and is valid only during the call. */
    void onList(int homeIndex, ByteBuffer reply);
  }

  private final ListListener listener;

  ListRound(HomeGroup homes, ListListener listener) {
    super(homes, homes.getReplicaSet().fence(), listener);
    this.listener = listener;
  }

  @Override
  void acceptVote(int homeIndex, ByteBuffer body) {
    listener.onList(homeIndex, body);
  }

  @Override
  void onQuorum(int mask) {
    end(Result.COMPLETE);
  }
}
