package io.lumen.feed;

import io.lumen.client.RecordList;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Positions;
import io.lumen.protocol.Records;
import io.lumen.protocol.WriterTimes;
import io.lumen.ring.ReplicaSet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Decides what the lists of a quorum add to a page.
 *
 * <p>Invariant: an emitted version is the result of a linearizable read. Either a quorum has listed
 * it, or it was read. A home's commit advances only if each of its entries is covered by an emitted
 * version.
 */
final class ChangeMerger {
  private static final int ABSENT = -1;

  private final ReplicaSet replicaSet;
  private final List<ChangeList> lists;
  private final long end;

  /** For each key and list, the offset of its entry, or {@link #ABSENT}. */
  private final int[] offsets;

  /** Open addressing, at most half full. A slot holds a key's index plus 1, or 0 when free. */
  private final int[] slots;

  private final int[] disputedIndexes;
  private final RecordList disputedKeys = new RecordList();
  private int keyCount;

  /** The homes that have listed a version which the read has not found. */
  private int uncoveredMask;

  ChangeMerger(ChangeListing.Result listing) {
    replicaSet = listing.replicaSet();
    lists = listing.lists();
    end = lists.stream().mapToLong(ChangeList::end).min().orElseThrow();
    int entryCount = lists.stream().mapToInt(ChangeList::entryCount).sum();
    offsets = new int[entryCount * lists.size()];
    Arrays.fill(offsets, ABSENT);
    slots = new int[Integer.highestOneBit(entryCount + 1) << 2];
    disputedIndexes = new int[entryCount];
    for (int listIndex = 0; listIndex < lists.size(); listIndex++) {
      indexEntries(listIndex);
    }
  }

  private void indexEntries(int listIndex) {
    ChangeList list = lists.get(listIndex);
    ByteBuffer entries = list.entries();
    for (int offset = 0; offset < entries.limit(); offset += Records.getSize(entries, offset)) {
      long keyHash = Records.hashKey(entries, offset);
      if (list.end() == end
          || Positions.compute(Records.computePartition(entries, offset), keyHash) < end) {
        offsets[findOrAddKey(entries, offset, keyHash) * lists.size() + listIndex] = offset;
      }
    }
  }

  private int findOrAddKey(ByteBuffer entries, int offset, long keyHash) {
    int mask = slots.length - 1;
    for (int slot = (int) keyHash & mask; ; slot = (slot + 1) & mask) {
      if (slots[slot] == 0) {
        slots[slot] = ++keyCount;
        return keyCount - 1;
      }
      int keyIndex = slots[slot] - 1;
      int listIndex = findFirstList(keyIndex);
      if (Records.haveSameKey(
          entries, offset, lists.get(listIndex).entries(), getOffset(keyIndex, listIndex))) {
        return keyIndex;
      }
    }
  }

  private int findFirstList(int keyIndex) {
    int listIndex = 0;
    while (getOffset(keyIndex, listIndex) == ABSENT) {
      listIndex++;
    }
    return listIndex;
  }

  private int getOffset(int keyIndex, int listIndex) {
    return offsets[keyIndex * lists.size() + listIndex];
  }

  /** Returns the position before which every list is complete. */
  long getEnd() {
    return end;
  }

  boolean isFull() {
    return lists.stream().anyMatch(ChangeList::isFull);
  }

  /** Adds the records that a quorum has listed to {@code page}, and returns the keys to read. */
  RecordList addAgreedRecords(RecordList page) {
    ByteBuffer records = lists.get(0).entries();
    page.ensureSpace(records.limit());
    for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
      if (getOffset(keyIndex, 0) != ABSENT && isAgreed(keyIndex)) {
        page.addRecord(records, getOffset(keyIndex, 0));
      } else {
        int listIndex = findFirstList(keyIndex);
        ByteBuffer entries = lists.get(listIndex).entries();
        int offset = getOffset(keyIndex, listIndex);
        disputedIndexes[disputedKeys.size()] = keyIndex;
        disputedKeys.addKey(
            entries, offset + Records.HEADER_BYTES, Records.getKeyLength(entries, offset));
      }
    }
    return disputedKeys;
  }

  /**
   * Returns whether a quorum has listed the version of the first list, and no home a higher one.
   * That record then has the earliest of their times.
   */
  private boolean isAgreed(int keyIndex) {
    ByteBuffer records = lists.get(0).entries();
    int recordOffset = getOffset(keyIndex, 0);
    int equalMask = 0;
    for (int listIndex = 0; listIndex < lists.size(); listIndex++) {
      ChangeList list = lists.get(listIndex);
      int offset = getOffset(keyIndex, listIndex);
      if (offset == ABSENT) {
        continue;
      }
      if (Records.compareVersions(list.entries(), offset, records, recordOffset) == 0) {
        if (!tryLowerTime(records, recordOffset, list.entries(), offset)) {
          return false;
        }
        equalMask |= 1 << list.homeIndex();
      } else if (Records.compareIgnoringValues(list.entries(), offset, records, recordOffset)
          >= 0) {
        return false;
      }
    }
    return replicaSet.isQuorum(equalMask);
  }

  /** Returns false if the entry is earlier, but a writer's time needs its whole record. */
  private static boolean tryLowerTime(
      ByteBuffer records, int recordOffset, ByteBuffer entries, int entryOffset) {
    if (!Records.isReceivedEarlier(entries, entryOffset, records, recordOffset)) {
      return true;
    } else if (WriterTimes.getTime(entries, entryOffset) != WriterTimes.NONE
        || WriterTimes.getTime(records, recordOffset) != WriterTimes.NONE) {
      return false;
    }
    records.putInt(
        recordOffset + Records.RECEIVE_TIME_OFFSET,
        entries.getInt(entryOffset + Records.RECEIVE_TIME_OFFSET));
    return true;
  }

  /** Adds the result of the read of the keys that {@link #addAgreedRecords} has returned. */
  void addReadRecords(RecordList read, RecordList page) {
    for (int index = 0; index < read.size(); index++) {
      int readOffset = read.getOffset(index);
      if (!read.getVersion(index).equals(KeyVersion.NEVER_WRITTEN)) {
        page.addRecord(read.getBuffer(), readOffset);
      }
      for (int listIndex = 0; listIndex < lists.size(); listIndex++) {
        ChangeList list = lists.get(listIndex);
        int offset = getOffset(disputedIndexes[index], listIndex);
        if (offset != ABSENT
            && Records.compareIgnoringValues(list.entries(), offset, read.getBuffer(), readOffset)
                > 0) {
          keepCommit(list.homeIndex());
        }
      }
    }
  }

  /** That write may still reach a quorum, and no other home of the next quorum may list it. */
  private void keepCommit(int homeIndex) {
    uncoveredMask |= 1 << homeIndex;
  }

  /** Returns the commit of each home that covers the positions before {@link #getEnd}. */
  Map<Long, Long> computeCommits(Map<Long, Long> previousCommits) {
    Map<Long, Long> commitsByDisk = new TreeMap<>();
    replicaSet
        .homes()
        .forEach(
            home ->
                commitsByDisk.put(home.diskId(), previousCommits.getOrDefault(home.diskId(), 0L)));
    for (ChangeList list : lists) {
      if ((uncoveredMask & 1 << list.homeIndex()) == 0) {
        commitsByDisk.put(replicaSet.homes().get(list.homeIndex()).diskId(), list.commit());
      }
    }
    return commitsByDisk;
  }
}
