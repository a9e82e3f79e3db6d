package org.netquorum.simulation.checker;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.netquorum.consensus.simulation.InvariantViolation;

/**
 * Searches for a sequential order of steps on a value of type {@code V} (Wing and Gong).
 *
 * <p>The search is exhaustive, but round n tries only the orders in which n writes precede a write
 * with a lower revision. A plain depth-first search would try every subset of the concurrent writes
 * before it revised an early choice.
 */
final class OrderSearch<V> {
  private static final int MAX_CONFIGURATION_COUNT = 2_000_000;

  /**
   * One atomic step of the sequential specification.
   *
   * @param endTimestamp {@code Long.MAX_VALUE} for a step that may be omitted
   * @param abandonmentTimestamp no acknowledged write that starts after this may precede the step
   * @param predecessor the index of a step that must precede this one, or -1
   * @param revision that of a write's reply, or 0; it only guides the search
   * @param effect null for a read
   */
  record Step<V>(
      long startTimestamp,
      long endTimestamp,
      long abandonmentTimestamp,
      int predecessor,
      Predicate<V> precondition,
      long revision,
      UnaryOperator<V> effect) {}

  /** {@code finishedSteps} are those that are ordered, or that can no longer take effect. */
  private record Configuration<V>(BitSet finishedSteps, V value) {}

  private final List<Step<V>> steps;
  private final BitSet optionalSteps = new BitSet();
  private final Map<Configuration<V>, List<BitSet>> finishedStepsByRequiredPart = new HashMap<>();
  private final Deque<Configuration<V>> stack = new ArrayDeque<>();
  private int configurationCount;

  OrderSearch(List<Step<V>> steps) {
    this.steps = steps;
    IntStream.range(0, steps.size())
        .filter(index -> steps.get(index).endTimestamp() == Long.MAX_VALUE)
        .forEach(optionalSteps::set);
  }

  /**
   * Returns {@code Long.MAX_VALUE} if an order exists, and otherwise the end of the step that no
   * order gets past.
   */
  long searchOrder(V initialValue) {
    long furthestTimestamp = 0;
    stack.push(new Configuration<>(new BitSet(), initialValue));
    while (!stack.isEmpty()) {
      List<Configuration<V>> roundConfigurations = new ArrayList<>();
      while (!stack.isEmpty()) {
        Configuration<V> current = stack.pop();
        furthestTimestamp = Math.max(furthestTimestamp, getFirstEndTimestamp(current));
        if (furthestTimestamp == Long.MAX_VALUE) {
          return furthestTimestamp;
        }
        pushSuccessors(current, /* skipsRevision= */ false);
        roundConfigurations.add(current);
      }
      roundConfigurations.forEach(each -> pushSuccessors(each, /* skipsRevision= */ true));
    }
    return furthestTimestamp;
  }

  private void pushSuccessors(Configuration<V> current, boolean skipsRevision) {
    long nextRevision =
        streamOpenSteps(current)
            .mapToLong(Step::revision)
            .filter(revision -> revision > 0)
            .min()
            .orElse(0);
    // The most likely step is pushed last: the write with the next revision, or else the write
    // without one that ends first.
    Comparator<Step<V>> likelihood =
        Comparator.<Step<V>>comparingLong(Step::revision)
            .thenComparingLong(step -> -step.endTimestamp());
    listEnabledIndexes(current).stream()
        .filter(index -> (steps.get(index).revision() > nextRevision) == skipsRevision)
        .sorted(Comparator.comparing(steps::get, likelihood))
        .map(index -> applyStep(current, index))
        .filter(this::addConfiguration)
        .forEach(stack::push);
  }

  private List<Integer> listEnabledIndexes(Configuration<V> current) {
    long firstEndTimestamp = getFirstEndTimestamp(current);
    List<Integer> enabledIndexes = new ArrayList<>();
    for (int index = 0; index < steps.size(); index++) {
      Step<V> step = steps.get(index);
      if (!current.finishedSteps().get(index)
          && step.startTimestamp() < firstEndTimestamp
          && (step.predecessor() < 0 || current.finishedSteps().get(step.predecessor()))
          && step.precondition().test(current.value())) {
        if (step.effect() == null) {
          // Taking an enabled read first loses no solution.
          return List.of(index);
        }
        enabledIndexes.add(index);
      }
    }
    return enabledIndexes;
  }

  private Stream<Step<V>> streamOpenSteps(Configuration<V> current) {
    return IntStream.range(0, steps.size())
        .filter(index -> !current.finishedSteps().get(index))
        .mapToObj(steps::get);
  }

  private long getFirstEndTimestamp(Configuration<V> current) {
    return streamOpenSteps(current).mapToLong(Step::endTimestamp).min().orElse(Long.MAX_VALUE);
  }

  private Configuration<V> applyStep(Configuration<V> current, int index) {
    Step<V> step = steps.get(index);
    BitSet finishedSteps = (BitSet) current.finishedSteps().clone();
    finishedSteps.set(index);
    if (step.effect() == null) {
      return new Configuration<>(finishedSteps, current.value());
    }
    if (step.endTimestamp() != Long.MAX_VALUE) {
      IntStream.range(0, steps.size())
          .filter(other -> steps.get(other).abandonmentTimestamp() < step.startTimestamp())
          .forEach(finishedSteps::set);
    }
    return new Configuration<>(finishedSteps, step.effect().apply(current.value()));
  }

  /**
   * Returns whether {@code configuration} must be searched. It need not be if it differs from a
   * visited one only by having used up more optional steps.
   */
  private boolean addConfiguration(Configuration<V> configuration) {
    BitSet requiredSteps = (BitSet) configuration.finishedSteps().clone();
    requiredSteps.andNot(optionalSteps);
    BitSet openSteps = (BitSet) optionalSteps.clone();
    openSteps.andNot(configuration.finishedSteps());
    List<BitSet> alternatives =
        finishedStepsByRequiredPart.computeIfAbsent(
            new Configuration<>(requiredSteps, configuration.value()), _ -> new ArrayList<>());
    if (!alternatives.stream().allMatch(openSteps::intersects)) {
      return false;
    }
    InvariantViolation.check(
        ++configurationCount < MAX_CONFIGURATION_COUNT,
        this,
        () -> "the search exceeds " + MAX_CONFIGURATION_COUNT + " configurations");
    return alternatives.add(configuration.finishedSteps());
  }
}
