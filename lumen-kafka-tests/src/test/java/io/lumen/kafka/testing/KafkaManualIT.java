package io.lumen.kafka.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The inline code of docs/clients/kafka.md. */
class KafkaManualIT {
  /** The cases are those of {@code LumenPartitionerTest}. */
  @ParameterizedTest
  @CsvSource({"123456789, 100, 77", "{foo}:voltage, 100, 74", "foo, 16384, 12182"})
  void pythonFormulaMatchesThePartitioner(String key, int partitionCount, int expectedPartition)
      throws IOException {
    String formula = findInManual("`(redis\\.crc\\.[^`]+)`").getFirst();
    String source =
        "import redis.crc; key = '%s'; count = %d; print(%s)"
            .formatted(key, partitionCount, formula);

    Process python =
        new ProcessBuilder("/usr/bin/python3", "-c", source).redirectErrorStream(true).start();

    assertThat(python.getInputStream()).asString(UTF_8).isEqualTo(expectedPartition + "\n");
  }

  /** Connect ignores a consumer setting of a connector that lacks the prefix. */
  @Test
  void consumerSettingsHaveTheOverridePrefix() throws IOException {
    Set<String> consumerOnlyNames = new HashSet<>(ConsumerConfig.configNames());
    consumerOnlyNames.removeAll(ProducerConfig.configNames());

    assertThat(findInManual("`([a-z.]+)=")).doesNotContainAnyElementsOf(consumerOnlyNames);
    assertThat(findInManual("consumer\\.override\\.([a-z.]+)"))
        .contains(ConsumerConfig.METADATA_MAX_AGE_CONFIG)
        .isSubsetOf(ConsumerConfig.configNames());
  }

  private static List<String> findInManual(String regex) throws IOException {
    String manual =
        Files.readString(Path.of(System.getProperty("lumen.checkout"), "docs/clients/kafka.md"));
    return Pattern.compile(regex).matcher(manual).results().map(match -> match.group(1)).toList();
  }
}
