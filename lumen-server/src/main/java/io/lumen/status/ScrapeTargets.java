package io.lumen.status;

import com.fasterxml.jackson.core.JsonGenerator;
import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeState;
import io.lumen.network.Address;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The nodes to scrape, in the format of Prometheus's HTTP service discovery: the ring's members in
 * any state, and the running nodes outside the ring. Immutable.
 */
public final class ScrapeTargets {
  private final List<NodeInfo> nodes;

  /** Call it on the node's event loop. It uses gossip, and sends nothing. */
  public ScrapeTargets(StatusSource source) {
    nodes = source.getClusterMonitor().getGossipedHealth().listNodes();
  }

  /** Returns UTF-8. An address that two disks share during a replacement is listed once. */
  public byte[] encodeJson() {
    Map<Address, NodeInfo> nodesByAddress = new LinkedHashMap<>();
    for (NodeInfo node : nodes) {
      if (node.hasAddress()) {
        nodesByAddress.merge(
            node.address(),
            node,
            (first, second) -> first.state() == NodeState.DOWN ? second : first);
      }
    }
    return JsonWriter.encodeArray(nodesByAddress.values(), node -> json -> writeTarget(json, node));
  }

  private static void writeTarget(JsonGenerator json, NodeInfo node) throws IOException {
    json.writeArrayFieldStart("targets");
    json.writeString(new Address(node.address().host(), node.address().getHttpPort()).toString());
    json.writeEndArray();
    json.writeObjectFieldStart("labels");
    json.writeStringField("node", node.name());
    json.writeStringField("rack", node.rack());
    json.writeEndObject();
  }
}
