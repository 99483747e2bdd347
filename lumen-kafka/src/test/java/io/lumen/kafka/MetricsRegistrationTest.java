package io.lumen.kafka;

import static java.lang.management.ManagementFactory.getPlatformMBeanServer;
import static org.assertj.core.api.Assertions.assertThat;

import javax.management.JMException;
import javax.management.ObjectName;
import org.junit.jupiter.api.Test;

class MetricsRegistrationTest {
  @Test
  void taskKeepsItsBeanWhenItsPredecessorStopsLate() throws JMException {
    var name = new ObjectName("io.lumen.kafka:type=sink-task,connector=restarted,task=0");
    var oldRegistration = new MetricsRegistration(new SinkMetrics(), "restarted", "0");
    var metrics = new SinkMetrics();
    metrics.countInvalidRecord();

    try (var _ = new MetricsRegistration(metrics, "restarted", "0")) {
      oldRegistration.close();
      assertThat(getPlatformMBeanServer().getAttribute(name, "InvalidTotal")).isEqualTo(1L);
    }
    assertThat(getPlatformMBeanServer().isRegistered(name)).isFalse();
  }
}
