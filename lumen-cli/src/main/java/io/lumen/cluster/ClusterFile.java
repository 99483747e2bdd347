package io.lumen.cluster;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** {@code cluster.json}. Updates are atomic, and serialized across processes by a file lock. */
final class ClusterFile {
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .setVisibility(PropertyAccessor.ALL, Visibility.NONE)
          .setVisibility(PropertyAccessor.FIELD, Visibility.ANY)
          .setVisibility(PropertyAccessor.CREATOR, Visibility.ANY)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(SerializationFeature.INDENT_OUTPUT);

  /**
   * The content of the file.
   *
   * @param initialized whether a ring was ever seen; once set, no start creates another
   */
  record Content(List<LocalNode> nodes, ClusterOptions options, boolean initialized) {
    Content withNodes(List<LocalNode> newNodes) {
      return new Content(List.copyOf(newNodes), options, initialized);
    }
  }

  private interface FileAction {
    void run() throws IOException;
  }

  private final Path directory;
  private final Path path;

  ClusterFile(Path directory) {
    this.directory = directory;
    path = directory.resolve("cluster.json");
  }

  boolean exists() {
    return Files.exists(path);
  }

  /** Returns the content of a new cluster, without writing it. */
  Content describeCluster(ClusterOptions options) {
    List<LocalNode> nodes =
        IntStream.range(0, options.nodeCount())
            .mapToObj(index -> options.describeNode(index, directory.toString()))
            .toList();
    return new Content(nodes, options, false);
  }

  void createIfAbsent(Content content) {
    runLocked(
        () -> {
          if (!exists()) {
            write(content);
          }
        });
  }

  /** Reads the file. Data directories are resolved anew, in case the directory was moved. */
  Content read() {
    if (!exists()) {
      throw new ClusterException("--directory " + directory + " holds no cluster.json");
    }
    try {
      Content content = MAPPER.readValue(path.toFile(), Content.class);
      return content.withNodes(content.nodes().stream().map(this::relocateNode).toList());
    } catch (JsonProcessingException e) {
      throw new ClusterException(path + " is damaged: " + e.getOriginalMessage());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The processes of a directory that this one was copied from do not belong to it. */
  private LocalNode relocateNode(LocalNode node) {
    Path dataPath = directory.resolve(node.name());
    boolean isCopy = !dataPath.equals(node.getDataPath()) && Files.exists(node.getDataPath());
    return new LocalNode(
        node.name(),
        node.rack(),
        dataPath.toString(),
        node.getAddress(),
        isCopy ? 0 : node.pid(),
        node.processStart());
  }

  void update(UnaryOperator<Content> change) {
    runLocked(() -> write(change.apply(read())));
  }

  private void write(Content content) throws IOException {
    Path temporaryPath = directory.resolve("cluster.json.tmp");
    byte[] json = MAPPER.writeValueAsBytes(content);
    Files.write(temporaryPath, json, CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
    Files.move(temporaryPath, path, ATOMIC_MOVE);
  }

  private void runLocked(FileAction action) {
    // A file lock excludes other processes, but throws if another thread of this one holds it.
    synchronized (ClusterFile.class) {
      try (var lockFile = FileChannel.open(directory.resolve("cluster.lock"), CREATE, WRITE);
          var _ = lockFile.lock()) {
        action.run();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
