package io.lumen.kafka;

import static java.lang.management.ManagementFactory.getPlatformMBeanServer;

import java.util.HashMap;
import java.util.Map;
import javax.management.JMException;
import javax.management.ObjectName;
import org.apache.kafka.common.utils.Sanitizer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The JMX bean of one task. Connect can start a task before its predecessor has stopped, so the
 * latest registration owns a name.
 */
final class MetricsRegistration implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MetricsRegistration.class);

  /** Guarded by itself. */
  private static final Map<String, MetricsRegistration> OWNERS_BY_NAME = new HashMap<>();

  private final String name;

  MetricsRegistration(SinkMetricsMXBean metrics, String connectorName, String taskIndex) {
    name =
        "io.lumen.kafka:type=sink-task,connector=%s,task=%s"
            .formatted(Sanitizer.jmxSanitize(connectorName), taskIndex);
    synchronized (OWNERS_BY_NAME) {
      OWNERS_BY_NAME.put(name, this);
      try {
        unregisterBean();
        getPlatformMBeanServer().registerMBean(metrics, new ObjectName(name));
      } catch (JMException e) {
        LOG.warn("Cannot register the metrics: name={}", name, e);
      }
    }
  }

  @Override
  public void close() throws JMException {
    synchronized (OWNERS_BY_NAME) {
      if (OWNERS_BY_NAME.remove(name, this)) {
        unregisterBean();
      }
    }
  }

  private void unregisterBean() throws JMException {
    var objectName = new ObjectName(name);
    if (getPlatformMBeanServer().isRegistered(objectName)) {
      getPlatformMBeanServer().unregisterMBean(objectName);
    }
  }
}
