package io.lumen.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.connector.ConnectRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectRequirementsTest {
  private final Map<String, String> settings =
      new HashMap<>(
          Map.of(
              "lumen.seeds", "127.0.0.1:1",
              "consumer.override.isolation.level", "read_committed",
              "key.converter", "org.apache.kafka.connect.storage.StringConverter",
              "value.converter", "io.confluent.connect.avro.AvroConverter",
              "header.converter", "ByteArray"));

  @Test
  void acceptsExactConvertersByClassNameOrAlias() {
    assertThat(getValidationErrors()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "consumer.override.isolation.level,",
    "consumer.override.isolation.level, read_uncommitted",
    "consumer.override.enable.auto.commit, true",
    "consumer.override.auto.offset.reset, latest",
    "consumer.override.auto.offset.reset, none",
    "consumer.override.auto.offset.reset, by_duration:PT1H",
    "consumer.override.group.protocol, CONSUMER",
    "errors.tolerance, all",
    "errors.retry.timeout, -1",
    "key.converter,",
    "value.converter,",
    "header.converter,",
    "value.converter, org.apache.kafka.connect.json.JsonConverter",
    "value.converter, Json",
    "header.converter, org.apache.kafka.connect.converters.LongConverter",
    "header.converter, SimpleHeaderConverter"
  })
  void refusesAnUnsafeSettingAtValidationAndAtStart(String name, String value) {
    settings.compute(name, (_, _) -> value);

    assertThat(getValidationErrors()).singleElement().asString().startsWith("Set " + name + "=");
    assertThatThrownBy(() -> new LumenSinkTask().start(settings)).hasMessageContaining(name);
  }

  @Test
  void acceptsErrorToleranceOnlyIfNoConversionCanFail() {
    settings.put("value.converter", ConnectRequirements.BYTE_ARRAY_CONVERTER);
    settings.put("errors.tolerance", "all");
    assertThat(getValidationErrors()).isEmpty();

    settings.put("transforms", "cast");
    assertThat(getValidationErrors()).singleElement().asString().contains("errors.tolerance=none");
  }

  @ParameterizedTest
  @CsvSource({
    "enable.auto.commit, true, false",
    "auto.offset.reset, latest, earliest",
    "group.protocol, consumer, classic"
  })
  void refusesAnUnsafeWorkerDefaultUnlessTheConnectorOverridesIt(
      String name, String unsafeValue, String safeValue) {
    var clientSettings = new KafkaClientSettings(Map.of("consumer." + name, unsafeValue), settings);
    assertThatThrownBy(() -> ConnectRequirements.checkConsumerSettings(clientSettings))
        .hasMessageContaining("Set consumer.override.%s=%s", name, safeValue);

    settings.put("consumer.override." + name, safeValue);
    assertThatNoException()
        .isThrownBy(() -> ConnectRequirements.checkConsumerSettings(clientSettings));
  }

  @Test
  void adminClientOmitsTheApiTimeoutOfTheConsumer() {
    settings.put("consumer.override.default.api.timeout.ms", "20000");

    assertThat(new KafkaClientSettings(Map.of(), settings).getAdminSettings())
        .doesNotContainKey("default.api.timeout.ms");
  }

  @Test
  void namesTheRequiredVersionIfRecordsLackTheirOriginalOffset() {
    assertThat(ConnectRequirements.findViolations(settings, ConnectRecord.class).values())
        .singleElement()
        .asString()
        .contains("Connect 3.6 or later");
  }

  private List<String> getValidationErrors() {
    return new LumenSinkConnector()
        .validate(settings).configValues().stream()
            .flatMap(value -> value.errorMessages().stream())
            .toList();
  }
}
