package io.lumen.kafka;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsResult;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.internals.KafkaFutureImpl;
import org.junit.jupiter.api.Test;

class AdminTopicCatalogTest {
  private static final TopicPartition FIRST = new TopicPartition("readings", 0);
  private static final TopicPartition SECOND = new TopicPartition("readings", 1);
  private static final Set<TopicPartition> PARTITIONS = Set.of(FIRST, SECOND);
  private static final ListOffsetsResultInfo LATEST_OFFSET =
      new ListOffsetsResultInfo(0, 0, Optional.of(3));

  private static final TopicCatalog.LogState STATE = new TopicCatalog.LogState(3, 0);

  private boolean isSecondLeaderReachable;
  private int timeoutCount;

  @Test
  void unreachableLeaderBlocksOnlyOneCallUntilItAnswersAgain() {
    try (var catalog = new AdminTopicCatalog(Map.of("group.id", "sink"), _ -> createAdmin())) {
      for (int callIndex = 0; callIndex < 3; callIndex++) {
        assertThat(catalog.fetchLogStates(PARTITIONS)).isEqualTo(Map.of(FIRST, STATE));
      }
      assertThat(timeoutCount).isEqualTo(1);

      isSecondLeaderReachable = true;
      catalog.fetchLogStates(PARTITIONS);

      assertThat(catalog.fetchLogStates(PARTITIONS)).isEqualTo(Map.of(FIRST, STATE, SECOND, STATE));
    }
  }

  private Admin createAdmin() {
    InvocationHandler handler =
        (_, method, arguments) ->
            switch (method.getName()) {
              case "describeTopics" -> describeTopic();
              case "listOffsets" ->
                  new ListOffsetsResult(
                      PARTITIONS.stream()
                          .filter(((Map<?, ?>) arguments[0])::containsKey)
                          .collect(toMap(partition -> partition, this::requestOffset)));
              case "close" -> null;
              default -> throw new UnsupportedOperationException(method.getName());
            };
    return (Admin)
        Proxy.newProxyInstance(Admin.class.getClassLoader(), new Class<?>[] {Admin.class}, handler);
  }

  private static DescribeTopicsResult describeTopic() {
    var leader = new Node(1, "unused", 1);
    List<TopicPartitionInfo> partitions =
        PARTITIONS.stream()
            .map(it -> new TopicPartitionInfo(it.partition(), leader, List.of(), List.of()))
            .toList();
    var description = new TopicDescription(FIRST.topic(), false, partitions);
    return new DescribeTopicsResult(
        null, Map.of(FIRST.topic(), KafkaFuture.completedFuture(description))) {};
  }

  private KafkaFuture<ListOffsetsResultInfo> requestOffset(TopicPartition partition) {
    if (partition.equals(FIRST) || isSecondLeaderReachable) {
      return KafkaFuture.completedFuture(LATEST_OFFSET);
    }
    return new KafkaFutureImpl<>() {
      @Override
      public ListOffsetsResultInfo get(long timeout, TimeUnit unit) throws ExecutionException {
        timeoutCount++;
        throw new ExecutionException(new TimeoutException("the leader is unreachable"));
      }
    };
  }
}
