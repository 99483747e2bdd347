package io.lumen.network;

import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Hello;
import io.lumen.protocol.Status;
import io.lumen.protocol.Versions;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The HELLO exchange that starts each session of a link: it checks versions and the disk ID. */
final class LinkHandshake {
  private final LinkOwner owner;
  private final long expectedDiskId;
  private @Nullable Versions loggedVersions;

  LinkHandshake(LinkOwner owner, long expectedDiskId) {
    this.owner = owner;
    this.expectedDiskId = expectedDiskId;
  }

  Frame createRequest() {
    Hello hello =
        owner.getHello().withReceiver(expectedDiskId, owner.getWitnessedCommit(expectedDiskId));
    return new Frame(FrameType.HELLO, Status.OK, 0, owner.getEpoch(), 0, 0, hello.encode());
  }

  /** Returns the node's handshake, or else null after passing the reason to {@code onFailure}. */
  @Nullable Hello checkReply(Frame reply, @Nullable Address address, Consumer<String> onFailure) {
    if (reply.status() != Status.OK) {
      onFailure.accept(reply.decodeText());
      return null;
    }
    Hello remote = Hello.decode(reply.body());
    Versions versions = owner.getHello().versions();
    if (!versions.isCompatibleWith(remote.versions())) {
      String mismatch = versions.describeMismatch("this process", remote.versions(), "the node");
      if (!remote.versions().equals(loggedVersions)) {
        loggedVersions = remote.versions();
        System.getLogger(Link.class.getName())
            .log(System.Logger.Level.ERROR, "Cannot use " + address + ": " + mismatch);
      }
      onFailure.accept(mismatch);
      owner.onVersionMismatch(remote.versions());
      return null;
    }
    if (expectedDiskId != Link.ANY_DISK && remote.diskId() != expectedDiskId) {
      onFailure.accept(
          "another disk answers at %s: diskId=%016x".formatted(address, remote.diskId()));
      return null;
    }
    return remote;
  }
}
