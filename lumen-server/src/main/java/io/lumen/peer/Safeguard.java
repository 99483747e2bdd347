package io.lumen.peer;

/**
 * The protocol rules that the simulator can take away, one at a time, to prove that it would notice
 * a defect in each. A node process always runs with all of them: no setting reaches this type.
 */
public enum Safeguard {
  READ_WRITE_BACK,
  DURABLE_ONLY_READS,
  TWO_COPY_SOURCES,
  EPOCH_FENCE,
  JOINT_QUORUM
}
