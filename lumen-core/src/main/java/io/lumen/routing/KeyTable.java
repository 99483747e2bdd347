package io.lumen.routing;

import io.lumen.client.RecordList;
import io.lumen.protocol.Records;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the unanswered write of a key. Every write passes through it, so it allocates nothing for a
 * record, stores no reference for it, and never deletes one.
 *
 * <p>A slot has a key's hash and serial number, which identifies its owner. Only a matching hash
 * makes the table ask the owner whether the slot has expired. Once half of the slots may be used,
 * it is rebuilt from the owners that remain. See journal/decisions/write-order.md.
 */
final class KeyTable {
  /** The record index of a key that its owner no longer has. */
  static final int EXPIRED = -1;

  /** Some keys with consecutive serial numbers. */
  abstract static class Owner {
    final int[] keyHashes;
    private int firstSerial;

    Owner(int... keyHashes) {
      this.keyHashes = keyHashes;
    }

    abstract RecordList getRecords();

    /** Returns the index in {@link #getRecords} of a record with that key, or {@link #EXPIRED}. */
    abstract int getRecordIndex(int keyIndex);
  }

  private static final int MIN_CAPACITY = 64;
  private static final int MIN_SLOTS_PER_KEY = 4;
  private static final int MIN_SHRUNK_CAPACITY = 32 << 10;
  private static final int MAX_SLOTS_PER_KEY = 64;

  /** The key hash in the upper half and the serial in the lower, or 0 if the slot is empty. */
  private long[] slots = new long[MIN_CAPACITY];

  /** In the order of {@link #firstSerials}. A removed owner is null. */
  private @Nullable Owner[] owners = new Owner[1];

  private int[] firstSerials = new int[1];
  private int ownerCount;
  private int nextSerial = 1;

  /** The keys of the owners that remain, expired ones included. */
  private int keyCount;

  /** Storing the loaded values keeps the compiler from removing the loads. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchedSum;

  static int[] hashKeys(RecordList records) {
    int[] keyHashes = new int[records.size()];
    for (int index = 0; index < keyHashes.length; index++) {
      keyHashes[index] = (int) Records.hashKey(records.getBuffer(), records.getOffset(index));
    }
    return keyHashes;
  }

  /** Reserves the slots for {@link #addIfAbsent} of each key of {@code owner}. */
  void addOwner(Owner owner) {
    if (nextSerial + owner.keyHashes.length > slots.length / 2
        || (slots.length > MIN_SHRUNK_CAPACITY
            && keyCount + owner.keyHashes.length < slots.length / MAX_SLOTS_PER_KEY)) {
      rebuildTable(owner.keyHashes.length);
    }
    appendOwner(owner);
    // Record data evicts the slots from the cache, and misses overlap only in a loop this short.
    long slotSum = 0;
    for (int keyHash : owner.keyHashes) {
      slotSum += slots[wrapSlot(keyHash)];
    }
    prefetchedSum = slotSum;
  }

  private void appendOwner(Owner owner) {
    if (ownerCount == owners.length) {
      owners = Arrays.copyOf(owners, 2 * ownerCount);
      firstSerials = Arrays.copyOf(firstSerials, 2 * ownerCount);
    }
    owner.firstSerial = nextSerial;
    owners[ownerCount] = owner;
    firstSerials[ownerCount++] = nextSerial;
    nextSerial += owner.keyHashes.length;
    keyCount += owner.keyHashes.length;
  }

  /** Makes all slots of {@code owner} expire. */
  void removeOwner(Owner owner) {
    owners[findOwnerIndex(owner.firstSerial)] = null;
    keyCount -= owner.keyHashes.length;
  }

  /**
   * Adds the key at {@code index} of the owner that was added last, and returns -1; or returns the
   * slot that has this key.
   */
  int addIfAbsent(Owner owner, RecordList records, int index) {
    int keyHash = owner.keyHashes[index];
    int expiredSlot = -1;
    int slot = wrapSlot(keyHash);
    for (; slots[slot] != 0; slot = wrapSlot(slot + 1)) {
      if ((int) (slots[slot] >> Integer.SIZE) != keyHash) {
        continue;
      }
      Owner other = getOwner(slot);
      int otherIndex = other == null ? EXPIRED : other.getRecordIndex(getIndex(slot));
      if (other == null || otherIndex == EXPIRED) {
        // Without the reuse, each write of a hot key would lengthen its probe sequence.
        expiredSlot = slot;
      } else if (Records.haveSameKey(
          records.getBuffer(),
          records.getOffset(index),
          other.getRecords().getBuffer(),
          other.getRecords().getOffset(otherIndex))) {
        return slot;
      }
    }
    setSlot(expiredSlot < 0 ? slot : expiredSlot, owner, index);
    return -1;
  }

  /** Returns null if the owner has been removed. */
  @Nullable Owner getOwner(int slot) {
    return owners[findOwnerIndex((int) slots[slot])];
  }

  /** Returns the index of the slot's key in its owner. */
  int getIndex(int slot) {
    int serial = (int) slots[slot];
    return serial - firstSerials[findOwnerIndex(serial)];
  }

  /** Adds {@code owner}, whose only key is that of {@code slot}. */
  void replaceOwner(int slot, Owner owner) {
    appendOwner(owner);
    setSlot(slot, owner, 0);
  }

  private int findOwnerIndex(int serial) {
    int index = Arrays.binarySearch(firstSerials, 0, ownerCount, serial);
    return index >= 0 ? index : -index - 2;
  }

  private void rebuildTable(int addedKeyCount) {
    int minCapacity = Math.max(MIN_CAPACITY, MIN_SLOTS_PER_KEY * (keyCount + addedKeyCount));
    int capacity = Integer.highestOneBit(2 * minCapacity - 1);
    if (capacity > slots.length || slots.length > Math.max(capacity, MIN_SHRUNK_CAPACITY)) {
      slots = new long[capacity];
    } else {
      Arrays.fill(slots, 0);
    }
    @Nullable Owner[] oldOwners = owners;
    owners = new Owner[Math.max(1, ownerCount)];
    firstSerials = new int[owners.length];
    ownerCount = 0;
    nextSerial = 1;
    keyCount = 0;
    for (Owner owner : oldOwners) {
      if (owner != null) {
        reinsertOwner(owner);
      }
    }
  }

  private void reinsertOwner(Owner owner) {
    appendOwner(owner);
    for (int index = 0; index < owner.keyHashes.length; index++) {
      if (owner.getRecordIndex(index) != EXPIRED) {
        int slot = wrapSlot(owner.keyHashes[index]);
        while (slots[slot] != 0) {
          slot = wrapSlot(slot + 1);
        }
        setSlot(slot, owner, index);
      }
    }
  }

  private void setSlot(int slot, Owner owner, int index) {
    slots[slot] = (long) owner.keyHashes[index] << Integer.SIZE | (owner.firstSerial + index);
  }

  private int wrapSlot(int slot) {
    return slot & (slots.length - 1);
  }
}
