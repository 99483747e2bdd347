package io.lumen.simulation.cluster;

import io.lumen.network.Connection;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Role;
import io.lumen.protocol.Status;
import java.util.List;

/** A connection that appends the status of each reply to {@code statuses}. */
record StatusRecorder(List<Status> statuses, Role role) implements Connection {
  StatusRecorder(List<Status> statuses) {
    this(statuses, Role.PEER);
  }

  @Override
  public Role getRole() {
    return role;
  }

  @Override
  public void send(Frame frame) {
    if (frame.type() != FrameType.ANNOUNCE_RUNS) {
      statuses.add(frame.status());
    }
  }

  @Override
  public long getQueuedBytes() {
    return 0;
  }

  @Override
  public void close() {}
}
