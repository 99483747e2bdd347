package io.lumen.quorum;

import io.lumen.quorum.ConflictPolicy.Action;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Explores every state of one version of a key through any number of ring changes, each of which
 * replaces one or more homes, and ends or is aborted. {@link ConflictModel} covers single reads.
 *
 * <p>Homes 0 to 2 are the old ones, and home {@code 3 + i} replaces home {@code i}. Any value can
 * reach any home at any time. A fetch or a vote shows any record that its home has held in the
 * epoch, and REPLACE_VALUES frames stay in flight until the epoch ends.
 */
final class JointConflictModel {
  /** What a new home stores in a tie. */
  enum Design {
    FIRST_COPIED_VALUE,
    EARLIER_VALUE,
    /** As CURRENT, but it takes the replaced home's value also if other homes are replaced. */
    REPLACED_VALUE_IN_EVERY_CHANGE,
    /** The value of the only replaced home, or else a marker if the third home is absent. */
    CURRENT
  }

  enum Violation {
    /** Two values were saved, or a read has selected another value than the saved one. */
    SAVED_VALUE_REPLACED,
    /** All homes answer, and a read still cannot tell which value was saved. */
    UNDECIDED_FOR_GOOD
  }

  private static final int LOWER = 0;
  private static final int MARKER = 4;
  private static final int NO_VOTE = 5;
  private static final int OLD_COUNT = 3;
  private static final int OLD_MASK = 0b111;

  /**
   * @param history the set of records that it has held in this epoch
   * @param sourceMask the old homes from which a new home has completed its copy
   */
  private record Home(int record, int history, int sourceMask) {
    Home(int record) {
      this(record, 1 << record, 0);
    }
  }

  /**
   * @param replacements the set of values in REPLACE_VALUES frames
   * @param savedValue the value for which a writer may have got SAVED, or {@link #LOWER}
   */
  private record State(List<Home> homes, int replacements, int savedValue) {}

  private record Decision(Action action, int record, List<Integer> votes) {}

  private final Design design;
  private final boolean mayBeAbsent;
  private final int valueCount;
  private final int replacedCount;
  private final Set<State> states = new HashSet<>();
  private final ArrayDeque<State> queue = new ArrayDeque<>();
  private final Map<List<Integer>, List<Decision>> decisionsByHistories = new HashMap<>();
  private final Set<Violation> violations = EnumSet.noneOf(Violation.class);

  JointConflictModel(Design design, boolean mayBeAbsent, int valueCount, int replacedCount) {
    this.design = design;
    this.mayBeAbsent = mayBeAbsent;
    this.valueCount = valueCount;
    this.replacedCount = replacedCount;
  }

  Set<Violation> findViolations() {
    beginEpoch(List.of(LOWER, LOWER, LOWER), LOWER);
    while (!queue.isEmpty() && !violations.contains(Violation.SAVED_VALUE_REPLACED)) {
      State state = queue.remove();
      deliverRecords(state);
      decideConflicts(state);
      if (state.homes.size() == OLD_COUNT) {
        beginRingChanges(state);
      } else {
        advanceCopies(state);
        endRingChange(state);
      }
    }
    return violations;
  }

  private void beginEpoch(List<Integer> records, int savedValue) {
    if (decide(records).action == Action.TIE) {
      violations.add(Violation.UNDECIDED_FOR_GOOD);
    }
    addState(records.stream().map(Home::new).toList(), 0, savedValue);
  }

  /** The rotations let any homes be the replaced ones. */
  private void beginRingChanges(State state) {
    for (int first = 0; first < OLD_COUNT; first++) {
      List<Home> homes = new ArrayList<>();
      for (int home = 0; home < OLD_COUNT + replacedCount; home++) {
        homes.add(
            new Home(
                home < OLD_COUNT ? state.homes.get((first + home) % OLD_COUNT).record : LOWER));
      }
      addState(homes, 0, state.savedValue);
    }
  }

  private void endRingChange(State state) {
    List<Integer> records = state.homes.stream().map(Home::record).toList();
    beginEpoch(records.subList(0, OLD_COUNT), state.savedValue);
    if (state.homes.stream().skip(OLD_COUNT).allMatch(it -> isQuorum(it.sourceMask))) {
      List<Integer> newRecords = new ArrayList<>(records.subList(replacedCount, records.size()));
      beginEpoch(newRecords, state.savedValue);
    }
  }

  private void addState(List<Home> homes, int replacements, int earlierSavedValue) {
    int savedValue = earlierSavedValue;
    for (int value = 1; value <= valueCount; value++) {
      int record = value;
      int mask = findMask(homes.size(), home -> (homes.get(home).history & 1 << record) != 0);
      if (isQuorum(mask & OLD_MASK) && isQuorum(mask >> (homes.size() - OLD_COUNT))) {
        checkValue(savedValue, value);
        savedValue = value;
      }
    }
    var state = new State(homes, replacements, savedValue);
    if (states.add(state)) {
      queue.add(state);
    }
  }

  private void checkValue(int savedValue, int value) {
    if (savedValue != LOWER && value != savedValue) {
      violations.add(Violation.SAVED_VALUE_REPLACED);
    }
  }

  private void store(State state, int home, int record, int sourceMask) {
    List<Home> homes = new ArrayList<>(state.homes);
    Home old = homes.get(home);
    int completedMask = old.sourceMask | sourceMask;
    homes.set(
        home,
        new Home(
            record, old.history | 1 << record, isQuorum(completedMask) ? OLD_MASK : completedMask));
    addState(homes, state.replacements, state.savedValue);
  }

  private void deliverRecords(State state) {
    boolean hasMarker = state.homes.stream().anyMatch(it -> (it.history & 1 << MARKER) != 0);
    for (int home = 0; home < state.homes.size(); home++) {
      boolean isLower = state.homes.get(home).record == LOWER;
      for (int value = 1; value <= valueCount; value++) {
        if (isLower || (state.replacements & 1 << value) != 0) {
          store(state, home, value, 0);
        }
      }
      if (isLower && hasMarker) {
        store(state, home, MARKER, 0);
      }
    }
  }

  private void decideConflicts(State state) {
    int replacements = state.replacements;
    for (Decision decision : listDecisions(state)) {
      if (decision.action == Action.REPLACE) {
        checkValue(state.savedValue, decision.record);
        replacements |= 1 << decision.record;
      }
    }
    addState(state.homes, replacements, state.savedValue);
  }

  private void advanceCopies(State state) {
    for (int home = OLD_COUNT; home < state.homes.size(); home++) {
      int stored = state.homes.get(home).record;
      for (int source = 0; source < OLD_COUNT; source++) {
        for (int fetched : listRecords(state.homes.get(source).history)) {
          if (stored == LOWER || fetched == LOWER || fetched == stored) {
            store(state, home, stored == LOWER ? fetched : stored, 1 << source);
          } else {
            resolveConflict(state, home, source);
          }
        }
      }
    }
  }

  /** Mirrors {@code ConflictResolver}. The fetch is repeated unless it stores a record. */
  private void resolveConflict(State state, int home, int source) {
    Set<Integer> records = new HashSet<>();
    for (Decision decision : listDecisions(state)) {
      if (decision.action == Action.REPLACE) {
        records.add(decision.record);
      } else if (decision.action == Action.TIE) {
        records.add(selectInTie(decision, state.homes.get(home).record, home - OLD_COUNT));
      }
    }
    records.remove(NO_VOTE);
    records.forEach(record -> store(state, home, record, 1 << source));
  }

  /** Returns {@link #NO_VOTE} if the copy waits. */
  private int selectInTie(Decision decision, int stored, int replacedHome) {
    int vote = decision.votes.get(replacedHome);
    if (design == Design.FIRST_COPIED_VALUE || design == Design.EARLIER_VALUE) {
      return design == Design.EARLIER_VALUE ? decision.record : stored;
    } else if (vote != NO_VOTE
        && vote != LOWER
        && (replacedCount == 1 || design != Design.CURRENT)) {
      return vote;
    }
    return mayBeAbsent || decision.record == MARKER ? MARKER : NO_VOTE;
  }

  private List<Decision> listDecisions(State state) {
    return decisionsByHistories.computeIfAbsent(
        state.homes.stream().limit(OLD_COUNT).map(it -> it.history | 1 << NO_VOTE).toList(),
        histories -> {
          List<Decision> decisions = new ArrayList<>();
          for (int first : listRecords(histories.get(0))) {
            for (int second : listRecords(histories.get(1))) {
              for (int third : listRecords(histories.get(2))) {
                List<Integer> votes = List.of(first, second, third);
                if (isQuorum(findMask(OLD_COUNT, home -> votes.get(home) != NO_VOTE))) {
                  decisions.add(decide(votes));
                }
              }
            }
          }
          return decisions;
        });
  }

  /** Mirrors {@link ReadRound}, and uses the production {@link ConflictPolicy#selectAction}. */
  private static Decision decide(List<Integer> votes) {
    int voteMask = findMask(OLD_COUNT, home -> votes.get(home) != NO_VOTE);
    int versionMask = voteMask & findMask(OLD_COUNT, home -> votes.get(home) != LOWER);
    int earliest = LOWER;
    int majority = LOWER;
    for (int value = MARKER - 1; value > LOWER; value--) {
      int record = value;
      int holderMask = findMask(OLD_COUNT, home -> votes.get(home) == record);
      earliest = holderMask == 0 ? earliest : value;
      majority = isQuorum(holderMask) ? value : majority;
    }
    boolean hasMarker = votes.contains(MARKER);
    Action action =
        ConflictPolicy.selectAction(voteMask, versionMask, majority != LOWER, hasMarker);
    return new Decision(
        action, majority != LOWER ? majority : hasMarker ? MARKER : earliest, votes);
  }

  private static List<Integer> listRecords(int recordSet) {
    List<Integer> records = new ArrayList<>();
    for (int remaining = recordSet; remaining != 0; remaining &= remaining - 1) {
      records.add(Integer.numberOfTrailingZeros(remaining));
    }
    return records;
  }

  private static boolean isQuorum(int mask) {
    return Integer.bitCount(mask) >= 2;
  }

  private static int findMask(int homeCount, IntPredicate isIncluded) {
    int mask = 0;
    for (int home = 0; home < homeCount; home++) {
      mask |= isIncluded.test(home) ? 1 << home : 0;
    }
    return mask;
  }
}
