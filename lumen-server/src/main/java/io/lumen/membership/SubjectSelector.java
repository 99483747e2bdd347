package io.lumen.membership;

import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the nodes that this one observes, so that every node has two observers in each rack.
 *
 * <p>A node is observed by its co-replicas. In a rack where fewer than two of those are live, its
 * own rack included, the nearest live node on each side of it in disk ID order observes it too. The
 * rule needs no agreement, and one change of membership moves only a few observers.
 */
final class SubjectSelector {
  private static final int OBSERVERS_PER_RACK = 2;

  /**
   * Bounds the subjects of a node whose rack is far smaller than the others. With three equal
   * racks, a walk is this long with a probability of (2/3)^64, or 5e-12.
   */
  private static final int MAX_NEIGHBORS_PER_SIDE = 64;

  private final NodeTable table;
  private final NodeRecord self;
  private final @Nullable Ring ring;
  private final Set<Peer> subjects = new LinkedHashSet<>();

  private SubjectSelector(NodeTable table, LocalNode localNode) {
    this.table = table;
    this.self = localNode.getRecord();
    this.ring = localNode.getState().ring();
  }

  /** Returns the subjects. DOWN co-replicas are among them: those heartbeats heal partitions. */
  static Set<Peer> selectSubjects(NodeTable table, LocalNode localNode) {
    SubjectSelector selector = new SubjectSelector(table, localNode);
    selector.subjects.addAll(selector.findCoReplicas(selector.self.diskId()));
    selector.addNeighbors(table.getPeers());
    selector.addNeighbors(table.getPeers().descendingMap());
    return selector.subjects;
  }

  /** Walks around the disk ID order, from this node to the next live node of its rack. */
  private void addNeighbors(NavigableMap<Long, Peer> peers) {
    int neighborCount = 0;
    for (NavigableMap<Long, Peer> arc :
        List.of(peers.tailMap(self.diskId(), false), peers.headMap(self.diskId(), false))) {
      for (Peer peer : arc.values()) {
        if (peer.record.isDown()) {
          continue;
        }
        if (findCoReplicas(peer.record.diskId()).stream().filter(this::isLiveInOwnRack).count()
            < OBSERVERS_PER_RACK) {
          subjects.add(peer);
        }
        if (isLiveInOwnRack(peer) || ++neighborCount == MAX_NEIGHBORS_PER_SIDE) {
          return;
        }
      }
    }
  }

  private boolean isLiveInOwnRack(Peer peer) {
    NodeRecord record = peer.record;
    return !record.isDown() && !record.isPlaceholder() && record.rack().equals(self.rack());
  }

  private Set<Peer> findCoReplicas(long diskId) {
    Set<Peer> coReplicas = new LinkedHashSet<>();
    for (Member member : ring == null ? Set.<Member>of() : ring.findCoReplicas(diskId)) {
      Peer peer = table.find(member.diskId());
      if (peer != null) {
        coReplicas.add(peer);
      }
    }
    return coReplicas;
  }
}
