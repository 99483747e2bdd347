package io.lumen.quorum;

import io.lumen.quorum.ConflictPolicy.Action;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Explores every state of one key on three homes, while coordinators write different values for one
 * version, and then a higher version.
 *
 * <p>A home holds {@link #LOWER}, a value from 1 on, or {@link #HIGHER}. A lower value has the
 * earlier receive time. Any record can reach any home at any time, which covers clients' copies,
 * duplicates, write-backs, repair and catch-up. Any number of concurrent reads decide conflicts,
 * each from any records that the homes have ever held, and their REPLACE_VALUES frames stay in
 * flight. One further read runs step by step, and its result is checked. No decision depends on a
 * home being DOWN, so that is no separate state. {@link JointConflictModel} covers ring changes.
 */
final class ConflictModel {
  enum Design {
    /** Any copy that was received earlier replaces a home's value. */
    EARLIER_COPY_WINS,
    /** Without a majority, the earlier value wins also if the third home lacks the version. */
    NO_WRITE_BACK_BEFORE_DECISION,
    /** A read returns its write-back although a home has reported a conflict. */
    CONFLICT_IS_AN_ACKNOWLEDGEMENT,
    /** A read returns its write-back although only one home is known to have held the value. */
    SUPERSEDED_IS_AN_ACKNOWLEDGEMENT,
    CURRENT
  }

  enum Violation {
    /** A value was replaced after two homes had voted for it. */
    SAVED_VALUE_REPLACED,
    /** A read returned a value other than the one for which two homes vote, before or later. */
    OTHER_VALUE_READ,
    /** P3 or P4: a read returned less than a quorum had held, or more than a quorum holds. */
    STALE_READ,
    /** Repeated reads do not end, although they need no home that is paused. */
    READ_UNAVAILABLE,
    /** Repair leaves different records on homes that answer. */
    NO_CONVERGENCE
  }

  private static final int LOWER = 0;
  private static final int HIGHER = 4;
  private static final int NO_VOTE = 7;
  private static final int HOME_COUNT = 3;
  private static final int ALL_HOMES = 0b111;

  private static final int NO_VOTES = 0x070707;
  private static final int MAX_READ_COUNT = 3;

  /**
   * An int with a record or a set of records for each home has one byte for each.
   *
   * @param histories the set of records that each home has held
   * @param replacements the set of values in REPLACE_VALUES frames
   */
  private record State(int homes, int histories, int replacements, Read read) {}

  /**
   * The checked read.
   *
   * @param startVersion the version that a quorum held at its start
   * @param holderMask the homes that have reported or accepted {@code record}
   * @param record the record that it writes back, or {@link #NO_VOTE}
   */
  private record Read(
      int startVersion,
      int holderMask,
      int votes,
      int record,
      boolean isReplacement,
      int acknowledgedMask,
      boolean isSuperseded) {}

  /** What a resolving read does next. Any other read returns the record of a quorum at once. */
  private record Decision(Action action, int record, boolean isReturned) {}

  private final Design design;

  private final int valueCount;
  private final Set<State> states = new HashSet<>();
  private final ArrayDeque<State> queue = new ArrayDeque<>();
  private final Set<Integer> checkedHomes = new HashSet<>();
  private final Set<Violation> violations = EnumSet.noneOf(Violation.class);

  ConflictModel(Design design, int valueCount) {
    this.design = design;

    this.valueCount = valueCount;
  }

  Set<Violation> findViolations() {
    addState(new State(0, 0x010101, 0, null));
    while (!queue.isEmpty()) {
      State state = queue.remove();
      deliverRecords(state);
      decideConflicts(state);
      advanceRead(state);

      if (checkedHomes.add(state.homes)) {
        checkLiveness(state.homes);
      }
    }
    return violations;
  }

  private void addState(State state) {
    if (states.add(state)) {
      queue.add(state);
    }
  }

  private void deliverRecords(State state) {
    for (int home = 0; home < HOME_COUNT; home++) {
      addState(store(state, home, HIGHER, false));
      for (int value = 1; value <= valueCount; value++) {
        addState(store(state, home, value, false));
        addState(store(state, home, value, (state.replacements & 1 << value) != 0));
      }
    }
  }

  private State store(State state, int home, int record, boolean isReplacement) {
    int stored = getByte(state.homes, home);
    int merged = merge(stored, record, isReplacement);
    if (merged != stored && isValue(stored) && isValue(merged) && isSaved(state, stored)) {
      violations.add(Violation.SAVED_VALUE_REPLACED);
    }
    int histories = state.histories | ((1 << merged) << (Byte.SIZE * home));
    return new State(setByte(state.homes, home, merged), histories, state.replacements, state.read);
  }

  private int merge(int stored, int record, boolean isReplacement) {
    if (!isValue(stored) || !isValue(record)) {
      return Math.max(stored, record);
    } else if (design == Design.EARLIER_COPY_WINS) {
      return Math.min(stored, record);
    }
    return isReplacement ? record : stored;
  }

  private void decideConflicts(State state) {
    int replacements = state.replacements;
    for (int first : listPossibleVotes(state, 0)) {
      for (int second : listPossibleVotes(state, 1)) {
        for (int third : listPossibleVotes(state, 2)) {
          int votes = first | (second << Byte.SIZE) | (third << (2 * Byte.SIZE));
          if (hasQuorum(votes)) {
            Decision decision = decide(votes);
            replacements |= decision.action == Action.REPLACE ? 1 << decision.record : 0;
          }
        }
      }
    }
    addState(new State(state.homes, state.histories, replacements, state.read));
  }

  private static List<Integer> listPossibleVotes(State state, int home) {
    List<Integer> votes = new ArrayList<>(List.of(NO_VOTE));
    IntStream.rangeClosed(LOWER, HIGHER)
        .filter(record -> hasHeld(state, home, record))
        .forEach(votes::add);
    return votes;
  }

  /** Mirrors {@link ReadRound}, and uses the production {@link ConflictPolicy#selectAction}. */
  private Decision decide(int votes) {
    int voteMask = findMask(home -> getByte(votes, home) != NO_VOTE);
    int newest = LOWER;
    for (int home = 0; home < HOME_COUNT; home++) {
      newest = (voteMask & 1 << home) == 0 ? newest : selectNewest(newest, getByte(votes, home));
    }
    int version = getVersion(newest);
    int versionMask = voteMask & findMask(home -> getVersion(getByte(votes, home)) == version);
    int newestMask = findHolders(votes, newest);
    if (newestMask == versionMask) {
      return new Decision(isQuorum(newestMask) ? Action.REPLACE : Action.WRITE_BACK, newest, true);
    }
    int majority = IntStream.range(1, HIGHER).filter(it -> isQuorum(findHolders(votes, it))).sum();
    Action action = ConflictPolicy.selectAction(voteMask, versionMask, majority != 0, false);
    if (design == Design.NO_WRITE_BACK_BEFORE_DECISION && action == Action.WRITE_BACK) {
      action = Action.REPLACE;
    }
    return new Decision(action, majority == 0 ? newest : majority, action == Action.REPLACE);
  }

  private static int selectNewest(int first, int second) {
    return isValue(first) && isValue(second) ? Math.min(first, second) : Math.max(first, second);
  }

  private void advanceRead(State state) {
    Read read = state.read;
    if (read == null) {
      addRead(
          state, new Read(findQuorumVersion(state.homes), 0, NO_VOTES, NO_VOTE, false, 0, false));
      return;
    }
    for (int home = 0; home < HOME_COUNT; home++) {
      if (read.record == NO_VOTE && getByte(read.votes, home) == NO_VOTE) {
        int votes = setByte(read.votes, home, getByte(state.homes, home));
        addRead(state, new Read(read.startVersion, 0, votes, NO_VOTE, false, 0, false));
      } else if (read.record != NO_VOTE && (read.acknowledgedMask & 1 << home) == 0) {
        acknowledgeWriteBack(store(state, home, read.record, read.isReplacement), home);
      }
    }
    if (hasQuorum(read.votes)) {
      Decision decision = decide(read.votes);
      if (isQuorum(findHolders(read.votes, decision.record))) {
        checkResult(state, decision.record);
      }
      if (decision.isReturned) {
        boolean isReplacement = decision.action == Action.REPLACE;
        addRead(
            state,
            new Read(
                read.startVersion,
                isReplacement ? 0 : findHolders(read.votes, decision.record),
                NO_VOTES,
                decision.record,
                isReplacement,
                0,
                false));
      }
    }
  }

  /** As in {@link WriteRound}, SUPERSEDED outranks CONFLICT, which makes the read start again. */
  private void acknowledgeWriteBack(State state, int home) {
    Read read = state.read;
    int stored = getByte(state.homes, home);
    boolean isSuperseded = read.isSuperseded || getVersion(stored) > getVersion(read.record);
    if (stored != read.record && !isSuperseded && design != Design.CONFLICT_IS_AN_ACKNOWLEDGEMENT) {
      return;
    }
    int mask = read.acknowledgedMask | 1 << home;
    int holderMask = read.holderMask | (stored == read.record ? 1 << home : 0);
    if (isQuorum(mask)) {
      if (!isSuperseded
          || read.isReplacement
          || isQuorum(holderMask)
          || design == Design.SUPERSEDED_IS_AN_ACKNOWLEDGEMENT) {
        checkResult(state, read.record);
      }
    } else {
      addRead(
          state,
          new Read(
              read.startVersion,
              holderMask,
              NO_VOTES,
              read.record,
              read.isReplacement,
              mask,
              isSuperseded));
    }
  }

  private void addRead(State state, Read read) {
    addState(new State(state.homes, state.histories, state.replacements, read));
  }

  /** A value that is not SAVED when it is returned could lose to one that is SAVED later. */
  private void checkResult(State state, int record) {
    int version = getVersion(record);
    if (version < state.read.startVersion || version > findQuorumVersion(state.homes)) {
      violations.add(Violation.STALE_READ);
    }
    if (IntStream.range(1, HIGHER)
        .anyMatch(it -> it != record && isValue(record) && isSaved(state, it))) {
      violations.add(Violation.OTHER_VALUE_READ);
    }
  }

  private void checkLiveness(int homes) {
    checkProgress(homes, ALL_HOMES);
    for (int home = 0; home < HOME_COUNT; home++) {
      int liveMask = ALL_HOMES & ~(1 << home);

      int first = getByte(homes, (home + 1) % HOME_COUNT);
      int second = getByte(homes, (home + 2) % HOME_COUNT);
      if (first == second || !isValue(first) || !isValue(second)) {
        checkProgress(homes, liveMask);
      }
    }
  }

  /** Reads from the homes of {@code liveMask} with no other traffic, and then pulls the result. */
  private void checkProgress(int initialHomes, int liveMask) {
    int homes = initialHomes;
    for (int readIndex = 0; readIndex < MAX_READ_COUNT; readIndex++) {
      int votes = NO_VOTES;
      for (int home = 0; home < HOME_COUNT; home++) {
        votes = (liveMask & 1 << home) == 0 ? votes : setByte(votes, home, getByte(homes, home));
      }
      Decision decision = decide(votes);
      for (int home = 0; home < HOME_COUNT && decision.action != Action.TIE; home++) {
        int merged =
            merge(getByte(homes, home), decision.record, decision.action == Action.REPLACE);
        homes = (liveMask & 1 << home) == 0 ? homes : setByte(homes, home, merged);
      }
      if (decision.isReturned) {
        if ((liveMask & ~findHolders(homes, decision.record)) != 0) {
          violations.add(Violation.NO_CONVERGENCE);
        }
        return;
      }
    }
    violations.add(Violation.READ_UNAVAILABLE);
  }

  /** Returns whether two homes have held {@code value}, so that its writer may have got SAVED. */
  private static boolean isSaved(State state, int value) {
    return isQuorum(findMask(home -> hasHeld(state, home, value)));
  }

  private static boolean hasHeld(State state, int home, int record) {
    return (getByte(state.histories, home) & 1 << record) != 0;
  }

  private static int findQuorumVersion(int homes) {
    return IntStream.range(0, HOME_COUNT)
        .map(home -> getVersion(getByte(homes, home)))
        .sorted()
        .toArray()[1];
  }

  private static int getVersion(int record) {
    return isValue(record) ? 1 : record;
  }

  private static boolean isValue(int record) {
    return record > LOWER && record < HIGHER;
  }

  private static boolean hasQuorum(int votes) {
    return isQuorum(ALL_HOMES & ~findHolders(votes, NO_VOTE));
  }

  private static boolean isQuorum(int mask) {
    return Integer.bitCount(mask) >= 2;
  }

  private static int findHolders(int records, int record) {
    return findMask(home -> getByte(records, home) == record);
  }

  private static int findMask(IntPredicate isIncluded) {
    int mask = 0;
    for (int home = 0; home < HOME_COUNT; home++) {
      mask |= isIncluded.test(home) ? 1 << home : 0;
    }
    return mask;
  }

  private static int getByte(int bytes, int home) {
    return (bytes >> (Byte.SIZE * home)) & 0xFF;
  }

  private static int setByte(int bytes, int home, int value) {
    return (bytes & ~(0xFF << (Byte.SIZE * home))) | (value << (Byte.SIZE * home));
  }
}
