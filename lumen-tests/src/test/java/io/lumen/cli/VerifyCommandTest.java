package io.lumen.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.KeyVersion;
import io.lumen.ring.Member;
import io.lumen.verify.ClusterScrub;
import io.lumen.verify.Verification;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class VerifyCommandTest {
  @Test
  void findsTheHomesThatLackACutoff() throws Exception {
    String status =
        """
        {"nodes": [{"name": "a", "lacks_cutoff_records": false},
                   {"name": "b", "lacks_cutoff_records": true}, {"name": "c"}]}
        """;

    assertThat(VerifyCommand.findHomesLackingCutoffs(status)).containsExactly("b");
  }

  @Test
  void printsTheGenerationOfEachHome() {
    Map<Member, KeyVersion> versions = new LinkedHashMap<>();
    versions.put(new Member("a", "r0", 1), new KeyVersion(1_700_000_000_000L, 5, false));
    versions.put(new Member("b", "r1", 2), new KeyVersion(1_700_000_000_001L, 5, true));
    versions.put(new Member("c", "r2", 3), KeyVersion.NEVER_WRITTEN);
    var difference = new Verification.Difference("meter".getBytes(UTF_8), 9, versions);
    var result =
        new Verification(1, 1, new TreeSet<>(List.of(9)), List.of(difference), Map.of(), true);
    var scrub = new ClusterScrub.Result(new TreeMap<>(), new TreeMap<>());

    assertThat(VerifyCommand.formatResult(result))
        .isEqualTo(
            "meter (partition 9) differs: a has 1700000000000:5, b has 1700000000001:5:deleted, c has none");
    assertThat(VerifyCommand.toJson(result, scrub).at("/differing_keys/0").toString())
        .contains(
            "\"sequences\":{\"a\":5,\"b\":5,\"c\":null}",
            "\"versions\":{\"a\":\"1700000000000:5\",\"b\":\"1700000000001:5:deleted\",\"c\":\"0:none\"}");
  }
}
