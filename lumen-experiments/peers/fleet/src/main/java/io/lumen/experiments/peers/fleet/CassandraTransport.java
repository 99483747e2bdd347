package io.lumen.experiments.peers.fleet;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.data.ByteUtils;
import java.net.InetSocketAddress;
import java.time.Duration;

/**
 * A token-aware session with TLS, {@code QUORUM} and one speculative execution. Subclasses use the
 * sequence as the write timestamp, so an older record never wins and every request is idempotent.
 */
abstract class CassandraTransport extends PeerTransport {
  private static final int PORT = 12_042;
  private static final Duration SCHEMA_TIMEOUT = Duration.ofMinutes(1);

  final CqlSession session;

  CassandraTransport(String host, Duration speculationDelay) {
    DriverConfigLoader config =
        DriverConfigLoader.programmaticBuilder()
            .withString(DefaultDriverOption.REQUEST_CONSISTENCY, "QUORUM")
            .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, TIMEOUT)
            .withBoolean(DefaultDriverOption.REQUEST_DEFAULT_IDEMPOTENCE, true)
            .withInt(DefaultDriverOption.CONNECTION_MAX_REQUESTS, 8192)
            .withString(DefaultDriverOption.SSL_ENGINE_FACTORY_CLASS, "DefaultSslEngineFactory")
            .withBoolean(DefaultDriverOption.SSL_HOSTNAME_VALIDATION, false)
            .withString(
                DefaultDriverOption.SPECULATIVE_EXECUTION_POLICY_CLASS,
                "ConstantSpeculativeExecutionPolicy")
            .withInt(DefaultDriverOption.SPECULATIVE_EXECUTION_MAX, 2)
            .withDuration(DefaultDriverOption.SPECULATIVE_EXECUTION_DELAY, speculationDelay)
            // The default tick of 100 ms would round the delay up.
            .withDuration(DefaultDriverOption.NETTY_TIMER_TICK_DURATION, Duration.ofMillis(5))
            .build();
    session =
        CqlSession.builder()
            .addContactPoint(new InetSocketAddress(host, PORT))
            .withLocalDatacenter("datacenter1")
            .withConfigLoader(config)
            .build();
    changeSchema(
        "CREATE KEYSPACE IF NOT EXISTS grid WITH replication ="
            + " {'class': 'SimpleStrategy', 'replication_factor': 3}");
  }

  /** Concurrent creation is unsafe in Cassandra 5, so one load process must run alone first. */
  final void createTable(String definition) {
    changeSchema(
        "CREATE TABLE IF NOT EXISTS "
            + definition
            + " WITH compression = {'enabled': false}"
            + " AND compaction = {'class': 'UnifiedCompactionStrategy'}");
  }

  private void changeSchema(String statement) {
    session.execute(
        SimpleStatement.newInstance(statement).setTimeout(SCHEMA_TIMEOUT).setIdempotent(false));
  }

  static byte[] getPayload(Row row) {
    return row == null ? null : ByteUtils.getArray(row.getByteBuffer("payload"));
  }

  @Override
  public void close() {
    session.close();
  }
}
