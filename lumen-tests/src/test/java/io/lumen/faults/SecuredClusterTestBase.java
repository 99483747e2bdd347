package io.lumen.faults;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lumen.client.AuthenticationException;
import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.LocalCluster;
import java.nio.file.Path;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Three nodes that require TLS and tokens. */
abstract class SecuredClusterTestBase extends ClusterTestBase {
  void startNodesWithCredentials(Path credentialsDirectory) {
    var options =
        ClusterOptions.onFreePorts(3)
            .withSmallProfile()
            .withCredentials(credentialsDirectory, false);
    cluster = closeAfterTest(LocalCluster.start(directory.resolve("cluster"), options));
  }

  static void waitUntilAuthenticationFails(ThrowingCallable call, String... messageParts) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThatThrownBy(call)
                    .isInstanceOf(AuthenticationException.class)
                    .hasMessageContainingAll(messageParts));
  }
}
