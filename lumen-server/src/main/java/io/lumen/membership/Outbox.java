package io.lumen.membership;

import io.lumen.membership.Message.Origin;
import io.lumen.membership.Message.Update;
import io.lumen.network.Address;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Versions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Adds this node's header to messages, splits record lists to fit, and counts the sent bytes. */
final class Outbox {
  private final LocalNode localNode;
  private final DatagramSender sender;
  private final ByteSink sink = new ByteSink(Datagram.MAX_BYTES);
  private final AtomicLong sentByteCount = new AtomicLong();

  Outbox(LocalNode localNode, DatagramSender sender) {
    this.localNode = localNode;
    this.sender = sender;
  }

  long getSentByteCount() {
    return sentByteCount.get();
  }

  void send(Address destination, Message message) {
    send(List.of(destination), message);
  }

  void send(List<Address> destinations, Message message) {
    encode(message);
    for (Address destination : destinations) {
      if (!destination.equals(NodeInfo.UNKNOWN_ADDRESS)) {
        sentByteCount.addAndGet(sink.getSize());
        sender.send(destination, sink.toBuffer());
      }
    }
  }

  /**
   * Sends as many of the leading records as fit in {@code maxDatagramCount} datagrams, and returns
   * their count. An empty list is sent as one datagram, which carries only the header.
   */
  int sendRecords(
      List<Address> destinations, Origin origin, List<NodeRecord> records, int maxDatagramCount) {
    int sentCount = 0;
    int datagramCount = 0;
    do {
      encode(new Update(origin, List.of()));
      List<NodeRecord> batch = new ArrayList<>();
      for (NodeRecord record : records.subList(sentCount, records.size())) {
        record.encode(sink);
        if (sink.getSize() > Datagram.MAX_BYTES) {
          break;
        }
        batch.add(record);
      }
      send(destinations, new Update(origin, batch));
      sentCount += batch.size();
    } while (sentCount < records.size() && ++datagramCount < maxDatagramCount);
    return sentCount;
  }

  /** Sends only this node's protocol versions, which a node of any release can report. */
  void sendVersions(Address destination, Versions versions) {
    Datagram.encodeVersions(sink.clear(), versions);
    sentByteCount.addAndGet(sink.getSize());
    sender.send(destination, sink.toBuffer());
  }

  /** Shows a node a record about itself, so that it can refute it. */
  void sendCorrection(Address destination, NodeRecord record) {
    send(destination, new Update(Origin.CORRECTION, List.of(record)));
  }

  private void encode(Message message) {
    new Datagram(
            localNode.getClusterId(),
            localNode.getState().getEpoch(),
            localNode.readDurableCommit(),
            localNode.getRecord(),
            message)
        .encode(sink.clear());
  }
}
