package io.lumen.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class CommitBufferTest {
  @Test
  void padsACommitThatEndsInThePartialLastBlockOfItsMapping() {
    StorageConfig config = StorageConfig.SMALL.withCommitBufferBytes(5000);
    int payloadBytes = 2 * config.commitBufferBytes() + config.pageBytes() - CommitHeader.BYTES;
    var buffer = new CommitBuffer(config);
    buffer.append(ByteBuffer.allocate(payloadBytes), 0, payloadBytes);
    var header = new CommitHeader(CommitHeader.CONVERTED_FORMAT, 1, 0, 1, 0, payloadBytes, 0, 0);

    assertThat(buffer.seal(header).remaining()).isEqualTo(header.getSize());
    buffer.close();
  }
}
