package io.lumen.routing;

import io.lumen.network.Address;
import io.lumen.network.LinkPool;
import io.lumen.ring.Ring;
import org.jspecify.annotations.Nullable;

/** What a {@link Router} knows of the cluster. It may be outdated: replicas check every epoch. */
public interface Directory {
  /** Returns the newest known ring, or null before there is one. */
  @Nullable Ring getRing();

  /** Returns the feature level of the newest known ring, or 0 before there is one. */
  default int getFeatureLevel() {
    Ring ring = getRing();
    return ring == null ? 0 : ring.getFeatureLevel();
  }

  @Nullable Address findAddress(long diskId);

  /** Returns whether another home would be a better coordinator than this node. */
  boolean isSuspected(long diskId);

  /** Returns whether the node is known to be DOWN. Only a node's directory has such knowledge. */
  default boolean isDown(long diskId) {
    return false;
  }

  /** Returns the most clients that a node has had when a client's directory polled it. */
  default int getMaxClientCount() {
    return 0;
  }

  /** Offers a client's links for the directory's own requests. */
  default void shareLinks(LinkPool links, RouterConfig config) {}

  /** Asks for newer knowledge soon, preferably from the node at {@code source}. */
  void requestRefresh(@Nullable Address source);
}
