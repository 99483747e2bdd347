package io.lumen.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.Set;

/** The members that vote, as the status of one seed shows them. */
record VotingView(String seedName, int memberCount, Set<String> votingNames) {
  static VotingView parseStatus(String statusJson) {
    JsonNode status;
    try {
      status = new ObjectMapper().readTree(statusJson);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
    int memberCount = 0;
    Set<String> votingNames = new HashSet<>();
    for (JsonNode node : status.path("nodes")) {
      if (node.path("in_ring").asBoolean()) {
        memberCount++;
        if (node.path("voting").asBoolean()) {
          votingNames.add(node.path("name").asText());
        }
      }
    }
    return new VotingView(status.path("name").asText(), memberCount, votingNames);
  }

  boolean isSeedInMajority() {
    return votingNames.contains(seedName) && votingNames.size() > memberCount / 2;
  }
}
