package io.lumen.routing;

import io.lumen.client.RecordList;
import io.lumen.protocol.Records;
import org.jspecify.annotations.Nullable;

/**
 * A hash table of references to records, by key, with linear probing. It has no object for an
 * element, because every write passes through it.
 */
final class KeyTable {
  /** Keeps a record in its list for as long as the table refers to it. */
  interface Owner {
    RecordList getRecords();
  }

  private static final int INITIAL_CAPACITY = 4;
  private static final int MIN_SHRUNK_CAPACITY = 32 << 10;
  private static final int SHRINK_FACTOR = 16;

  private @Nullable Owner[] owners = new Owner[INITIAL_CAPACITY];

  /** The key hash in the upper half, and the index in the owner's list in the lower. */
  private long[] elements = new long[INITIAL_CAPACITY];

  private int size;

  /** Adds a record and returns -1, or returns the slot of the record that has its key. */
  int addIfAbsent(Owner owner, int index) {
    RecordList records = owner.getRecords();
    int keyHash = hashKey(records, index);
    int slot = wrapSlot(keyHash);
    for (Owner other = owners[slot]; other != null; other = owners[slot]) {
      if (getKeyHash(slot) == keyHash
          && Records.haveSameKey(
              records.getBuffer(),
              records.getOffset(index),
              other.getRecords().getBuffer(),
              other.getRecords().getOffset(getIndex(slot)))) {
        return slot;
      }
      slot = wrapSlot(slot + 1);
    }
    owners[slot] = owner;
    elements[slot] = (long) keyHash << Integer.SIZE | index;
    if (++size > owners.length / 2) {
      resizeTable(2 * owners.length);
    }
    return -1;
  }

  @Nullable Owner getOwner(int slot) {
    return owners[slot];
  }

  int getIndex(int slot) {
    return (int) elements[slot];
  }

  /** Makes {@code slot} refer to the first record of {@code owner}, which has the same key. */
  void replaceOwner(int slot, Owner owner) {
    owners[slot] = owner;
    elements[slot] -= getIndex(slot);
  }

  /** Removes a record that the table refers to. */
  void removeRecord(Owner owner, int index) {
    int freeSlot = wrapSlot(hashKey(owner.getRecords(), index));
    while (!owner.equals(owners[freeSlot]) || getIndex(freeSlot) != index) {
      if (owners[freeSlot] == null) {
        throw new IllegalStateException("A record is not in the key table: index=" + index);
      }
      freeSlot = wrapSlot(freeSlot + 1);
    }
    for (int slot = wrapSlot(freeSlot + 1); owners[slot] != null; slot = wrapSlot(slot + 1)) {
      if (wrapSlot(slot - getKeyHash(slot)) >= wrapSlot(slot - freeSlot)) {
        owners[freeSlot] = owners[slot];
        elements[freeSlot] = elements[slot];
        freeSlot = slot;
      }
    }
    owners[freeSlot] = null;
    if (--size < owners.length / SHRINK_FACTOR && owners.length > MIN_SHRUNK_CAPACITY) {
      resizeTable(owners.length / 2);
    }
  }

  private void resizeTable(int capacity) {
    @Nullable Owner[] oldOwners = owners;
    long[] oldElements = elements;
    owners = new Owner[capacity];
    elements = new long[capacity];
    for (int oldSlot = 0; oldSlot < oldOwners.length; oldSlot++) {
      if (oldOwners[oldSlot] != null) {
        int slot = wrapSlot((int) (oldElements[oldSlot] >> Integer.SIZE));
        while (owners[slot] != null) {
          slot = wrapSlot(slot + 1);
        }
        owners[slot] = oldOwners[oldSlot];
        elements[slot] = oldElements[oldSlot];
      }
    }
  }

  private static int hashKey(RecordList records, int index) {
    return (int) Records.hashKey(records.getBuffer(), records.getOffset(index));
  }

  private int getKeyHash(int slot) {
    return (int) (elements[slot] >> Integer.SIZE);
  }

  private int wrapSlot(int slot) {
    return slot & (owners.length - 1);
  }
}
