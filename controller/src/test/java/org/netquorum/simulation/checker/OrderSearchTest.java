package org.netquorum.simulation.checker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.netquorum.simulation.checker.OrderSearch.Step;

class OrderSearchTest {
  private static final long NEVER = Long.MAX_VALUE;

  /** The value is 100 times the body plus the bandwidth, or 0 without a reservation. */
  @Test
  void wrongUnknownReserveIsRevisedBeforeConcurrentResizesArePermuted() {
    List<Step<Integer>> steps = new ArrayList<>();
    for (int body = 1; body <= 3; body++) {
      int reserved = 100 * body;
      steps.add(new Step<>(0, NEVER, NEVER, -1, value -> value == 0, 0, _ -> reserved));
    }
    for (int revision = 1; revision <= 40; revision++) {
      int bandwidth = revision;
      UnaryOperator<Integer> resize = value -> value / 100 * 100 + bandwidth;
      steps.add(new Step<>(1, 2, NEVER, -1, value -> value != 0, revision, resize));
      steps.add(
          new Step<>(1, 2, NEVER, steps.size() - 1, value -> value == 200 + bandwidth, 0, null));
    }

    assertEquals(NEVER, new OrderSearch<>(steps).searchOrder(0));
  }

  @Test
  void verdictIsThatOfTryingEveryOrderWhateverTheRevisions() {
    int linearizableCount = 0;
    for (int seed = 0; seed < 5000; seed++) {
      List<Step<Integer>> steps = drawSteps(new SplittableRandom(seed));
      boolean expected = hasOrder(steps, 0);
      assertEquals(expected, new OrderSearch<>(steps).searchOrder(0) == NEVER, "seed " + seed);
      linearizableCount += expected ? 1 : 0;
    }
    assertTrue(
        linearizableCount > 500 && linearizableCount < 4500, linearizableCount + " have an order");
  }

  /** Starts are even and ends are odd, since no two timestamps of a history are equal. */
  private static List<Step<Integer>> drawSteps(RandomGenerator random) {
    List<Step<Integer>> steps = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      long start = 2L * random.nextInt(6);
      long end = start + 2L * random.nextInt(6) + 1;
      Integer readValue = random.nextInt(3);
      Integer writtenValue = random.nextInt(3);
      Predicate<Integer> precondition = random.nextBoolean() ? _ -> true : readValue::equals;
      steps.add(
          switch (random.nextInt(5)) {
            case 0 -> new Step<>(start, NEVER, end, -1, precondition, 0, _ -> writtenValue);
            case 1, 2 -> new Step<>(start, end, NEVER, -1, readValue::equals, 0, null);
            default ->
                new Step<>(
                    start, end, NEVER, -1, precondition, random.nextInt(5), _ -> writtenValue);
          });
    }
    return steps;
  }

  private static boolean hasOrder(List<Step<Integer>> openSteps, int value) {
    if (openSteps.stream().allMatch(step -> step.endTimestamp() == NEVER)) {
      return true;
    }
    for (Step<Integer> step : openSteps) {
      if (step.precondition().test(value)
          && openSteps.stream().allMatch(other -> step.startTimestamp() < other.endTimestamp())) {
        List<Step<Integer>> remainingSteps = new ArrayList<>(openSteps);
        remainingSteps.remove(step);
        if (step.effect() != null && step.endTimestamp() != NEVER) {
          remainingSteps.removeIf(other -> other.abandonmentTimestamp() < step.startTimestamp());
        }
        if (hasOrder(remainingSteps, step.effect() == null ? value : step.effect().apply(value))) {
          return true;
        }
      }
    }
    return false;
  }
}
