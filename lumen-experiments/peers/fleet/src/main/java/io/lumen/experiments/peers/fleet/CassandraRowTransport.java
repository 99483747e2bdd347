package io.lumen.experiments.peers.fleet;

import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import java.nio.ByteBuffer;
import java.time.Duration;

/** The usual schema: one partition for each meter, and one statement for each request. */
final class CassandraRowTransport extends CassandraTransport {
  private final PreparedStatement update;
  private final PreparedStatement select;

  CassandraRowTransport(String host, Duration speculationDelay) {
    super(host, speculationDelay);
    createTable("grid.meters (meter blob PRIMARY KEY, payload blob)");
    update =
        session.prepare("UPDATE grid.meters USING TIMESTAMP ? SET payload = ? WHERE meter = ?");
    select = session.prepare("SELECT payload FROM grid.meters WHERE meter = ?");
  }

  @Override
  void sendRequest(Request request) {
    ByteBuffer key = ByteBuffer.wrap(request.key());
    BoundStatement statement =
        request.isWrite()
            ? update.bind(request.getSequence(), ByteBuffer.wrap(request.payload()), key)
            : select.bind(key);
    session
        .executeAsync(statement)
        .whenComplete(
            (rows, failure) -> {
              if (failure == null) {
                request.result().complete(getPayload(rows.one()));
              } else {
                request.result().completeExceptionally(failure);
              }
            });
  }
}
