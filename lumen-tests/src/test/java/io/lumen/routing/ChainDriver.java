package io.lumen.routing;

import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs one {@link WriteChain} without a router. Each write is a request, known by its position. */
final class ChainDriver {
  static final byte[] KEY = {1};

  final WriteChain chain = new WriteChain(0, new Backlog(Long.MAX_VALUE, 0, 0));

  private final List<Request.Write> requests = new ArrayList<>();
  private final List<WriteChain.Entry> entries = new ArrayList<>();
  private final List<Integer> releasedPositions = new ArrayList<>();

  private final class EntryOrder implements Request.Order {
    private final int position = entries.size();

    @Override
    public boolean isHeld(int index) {
      return entries.get(position).isHeld();
    }

    @Override
    public boolean isChained(int index) {
      return true;
    }

    @Override
    public void markSent(int index) {
      entries.get(position).markSent();
    }

    @Override
    public void recordVerdict(int index, Outcome verdict) {
      entries.get(position).recordVerdict(verdict);
    }

    @Override
    public void onRecordFinished(int index) {}
  }

  static RecordList createRecord(long generation, long sequence, int value) {
    return new RecordList().add(KEY, generation, sequence, new byte[] {(byte) value});
  }

  void addWrite(RecordList record) {
    var request = new Request.Write(record, new Outcome[1], Request.Origin.CALLER, 0, 1);
    request.order = new EntryOrder();
    entries.add(chain.addWrite(request, 0));
    if (!request.isHeld(0)) {
      releasedPositions.add(requests.size());
    }
    requests.add(request);
  }

  void markSent(int position) {
    requests.get(position).markSent(0);
  }

  /** Takes a vote of a home that holds {@code stored}, which supersedes the write. */
  void recordSupersedingRecord(int position, RecordList stored) {
    requests
        .get(position)
        .recordSupersedingFingerprint(0, Records.computeFingerprint(stored.getBuffer(), 0));
  }

  void recordVerdict(int position, Outcome verdict) {
    requests.get(position).finishRecord(0, verdict);
  }

  /** Advances the chain, and returns the positions that were released since the last call. */
  List<Integer> takeReleasedPositions() {
    chain.advanceWrites((request, _) -> releasedPositions.add(requests.indexOf(request)), 0);
    List<Integer> positions = List.copyOf(releasedPositions);
    releasedPositions.clear();
    return positions;
  }

  @Nullable Outcome findOutcome(int position) {
    Request.Write request = requests.get(position);
    return request.isFinished(0) ? request.getOutcomes()[0] : null;
  }
}
