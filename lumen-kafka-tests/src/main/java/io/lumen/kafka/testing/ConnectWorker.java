package io.lumen.kafka.testing;

import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lumen.cluster.FreePorts;
import io.lumen.cluster.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.commons.io.file.PathUtils;

/** A distributed Kafka Connect worker on loopback, with Lumen's plugin archive installed. */
public final class ConnectWorker implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int FIRST_ERROR_STATUS = 300;

  /** The last three settings shorten the waits for commits and for a killed worker's tasks. */
  private static final String CONFIG =
      """
      bootstrap.servers=%s
      listeners=%s
      plugin.path=%s
      plugin.discovery=service_load
      group.id=workers
      key.converter=org.apache.kafka.connect.json.JsonConverter
      value.converter=org.apache.kafka.connect.json.JsonConverter
      config.storage.topic=connect-configs
      config.storage.replication.factor=1
      offset.storage.topic=connect-offsets
      offset.storage.replication.factor=1
      offset.storage.partitions=1
      status.storage.topic=connect-status
      status.storage.replication.factor=1
      status.storage.partitions=1
      offset.flush.interval.ms=250
      scheduled.rebalance.max.delay.ms=0
      consumer.session.timeout.ms=10000
      """;

  private final HttpClient http =
      HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();
  private final URI uri = URI.create("http://127.0.0.1:" + FreePorts.reserve(1));
  private final Path directory;
  private KafkaProcess process;

  /** Starts the worker. Requests wait until it is ready. */
  public ConnectWorker(Path directory, KafkaBroker broker, Path pluginArchive) throws IOException {
    this.directory = directory;
    Path pluginDirectory = Files.createDirectories(directory.resolve("plugins"));
    try (FileSystem archive = FileSystems.newFileSystem(pluginArchive)) {
      PathUtils.copyDirectory(archive.getPath("/"), pluginDirectory);
    }
    Files.writeString(
        directory.resolve("worker.properties"),
        CONFIG.formatted(broker.getAddress(), uri, pluginDirectory));
    process = startProcess(directory);
  }

  public void killAndRestart() throws IOException {
    process.killProcess();
    process = startProcess(directory);
  }

  public ProcessHandle getProcess() {
    return process.getHandle();
  }

  /** Creates the connector, or changes its settings. */
  public void putConnector(String name, Map<String, String> settings) {
    sendRequest("PUT", name + "/config", JSON.valueToTree(settings).toString());
  }

  /** Returns the result of the validation that precedes the creation of a connector. */
  public JsonNode validateConnector(Map<String, String> settings) {
    String path = "/connector-plugins/LumenSink/config/validate";
    return sendRequest("PUT", path, JSON.valueToTree(settings).toString());
  }

  /** Runs the manual's steps for consuming the topics again from their start. */
  public void rewindConnector(String name) {
    sendRequest("PUT", name + "/stop", "");
    sendRequest("DELETE", name + "/offsets", "");
    sendRequest("PUT", name + "/resume", "");
  }

  /** Pauses the connector, and waits until its tasks have paused. */
  public void pauseConnector(String name) {
    sendRequest("PUT", name + "/pause", "");
    await()
        .atMost(LocalCluster.DEFAULT_TIMEOUT)
        .until(
            () -> fetchStatus(name).findValuesAsText("state").stream().allMatch("PAUSED"::equals));
  }

  /** Stops the connector, and waits until it has no tasks. */
  public void stopConnector(String name) {
    sendRequest("PUT", name + "/stop", "");
    await()
        .atMost(LocalCluster.DEFAULT_TIMEOUT)
        .until(() -> fetchStatus(name).findValuesAsText("state").equals(List.of("STOPPED")));
  }

  public void resumeConnector(String name) {
    sendRequest("PUT", name + "/resume", "");
  }

  public void restartTask(String name, int taskIndex) {
    sendRequest("POST", "%s/tasks/%d/restart".formatted(name, taskIndex), "");
  }

  public void deleteConnector(String name) {
    sendRequest("DELETE", name, "");
  }

  public JsonNode fetchStatus(String name) {
    return sendRequest("GET", name + "/status", "");
  }

  @Override
  public void close() {
    process.killProcess();
    http.close();
  }

  /** Repeats the request while the worker starts or rebalances. */
  private JsonNode sendRequest(String method, String path, String body) {
    HttpRequest request =
        HttpRequest.newBuilder(uri.resolve("/connectors/").resolve(path))
            .header("Content-Type", "application/json")
            .method(method, BodyPublishers.ofString(body))
            .build();
    return await(request.toString())
        .atMost(LocalCluster.DEFAULT_TIMEOUT)
        .failFast(process::checkAlive)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(() -> parseResponse(http.send(request, BodyHandlers.ofString())), Objects::nonNull);
  }

  private static JsonNode parseResponse(HttpResponse<String> response) throws IOException {
    if (response.statusCode() >= FIRST_ERROR_STATUS) {
      throw new IOException("status=%d, body=%s".formatted(response.statusCode(), response.body()));
    }
    return JSON.readTree(response.body());
  }

  private static KafkaProcess startProcess(Path directory) throws IOException {
    return new KafkaProcess(
        directory.resolve("worker.log"),
        "org.apache.kafka.connect.cli.ConnectDistributed",
        directory.resolve("worker.properties").toString());
  }
}
