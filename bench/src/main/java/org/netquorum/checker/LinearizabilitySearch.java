package org.netquorum.checker;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.netquorum.history.wire.Call;
import org.netquorum.history.wire.Entry;
import org.netquorum.history.wire.ReservationValue;

/**
 * Searches for a linearization of the calls on one reservation id (Wing and Gong's search, with
 * visited configurations pruned).
 *
 * <p>The value is the request body with the current bandwidth. Path, state and revision are not
 * part of it, because restoration changes them at any time. A write with an unknown outcome takes
 * effect at most once, at any time after its start. A retry that gets {@code NOT_FOUND} took effect
 * only if its error says so.
 */
final class LinearizabilitySearch {
  enum Verdict {
    LINEARIZABLE,
    NOT_LINEARIZABLE,
    LIMIT_EXCEEDED
  }

  private static final int MAX_CONFIGURATION_COUNT = 1_000_000;
  private static final Value ABSENT = new Value(-1, -1, -1, -1);

  private record Value(int source, int destination, long maxDelayMicros, long bandwidthMbps) {
    static Value fromReply(ReservationValue reply) {
      return new Value(
          reply.getSource(),
          reply.getDestination(),
          reply.getMaxDelayUs(),
          reply.getBandwidthMbps());
    }

    boolean exists() {
      return !equals(ABSENT);
    }

    Value withBandwidth(long mbps) {
      return new Value(source, destination, maxDelayMicros, mbps);
    }
  }

  /**
   * One atomic step of the sequential specification.
   *
   * @param followsPrevious the step must be linearized after the one before it in {@code steps}
   * @param effect null for a step that leaves the value unchanged
   */
  private record Step(
      long startMicros,
      long endMicros,
      boolean followsPrevious,
      Predicate<Value> precondition,
      @Nullable Function<Value, Value> effect) {}

  private record Configuration(BitSet linearized, Value value) {}

  // Steps with an unknown outcome come first; the others follow in order of their start.
  private final List<Step> steps = new ArrayList<>();
  private int unknownCount;
  private Value initialValue = ABSENT;

  private LinearizabilitySearch() {}

  /** Checks {@code calls}, which are sorted by start and have one id. */
  static Verdict search(List<Entry> calls) {
    LinearizabilitySearch search = new LinearizabilitySearch();
    calls.forEach(search::addCall);
    return search.findLinearization();
  }

  private void addCall(Entry entry) {
    Call call = entry.getCall();
    Value body =
        new Value(
            call.getSource(), call.getDestination(), call.getMaxDelayUs(), call.getBandwidthMbps());
    Predicate<Value> isAbsent = ABSENT::equals;
    Predicate<Value> precondition =
        call.getKind() == Call.Kind.RESERVE ? isAbsent.or(body::equals) : Value::exists;
    Function<Value, Value> effect =
        switch (call.getKind()) {
          case RESERVE -> _ -> body;
          case RESIZE -> value -> value.withBandwidth(body.bandwidthMbps());
          case RELEASE -> _ -> ABSENT;
          default -> null;
        };
    switch (call.getReason()) {
      case REASON_UNSPECIFIED -> {
        if (call.getKind() == Call.Kind.INITIAL) {
          initialValue = Value.fromReply(call.getReply());
          return;
        }
        if (effect != null) {
          steps.add(new Step(entry.getStartUs(), entry.getEndUs(), false, precondition, effect));
        }
        if (call.hasReply()) {
          addRead(entry, effect != null, Value.fromReply(call.getReply())::equals);
        }
      }
      case OUTCOME_UNKNOWN -> {
        if (effect != null) {
          steps.add(
              unknownCount++,
              new Step(entry.getStartUs(), Long.MAX_VALUE, false, precondition, effect));
        }
      }
      case NOT_FOUND -> {
        if (call.getAppliedBeforeRelease()) {
          steps.add(new Step(entry.getStartUs(), entry.getEndUs(), false, precondition, effect));
        }
        addRead(entry, call.getAppliedBeforeRelease(), isAbsent);
      }
      case ALREADY_EXISTS -> addRead(entry, false, precondition.negate());
      case NO_PATH, NO_CAPACITY ->
          addRead(entry, false, call.getKind() == Call.Kind.RESERVE ? isAbsent : Value::exists);
      default -> {
        // Other refusals have no effect and assert nothing about the value.
      }
    }
  }

  private void addRead(Entry entry, boolean followsPrevious, Predicate<Value> precondition) {
    steps.add(new Step(entry.getStartUs(), entry.getEndUs(), followsPrevious, precondition, null));
  }

  private Verdict findLinearization() {
    Set<Configuration> visited = new HashSet<>();
    ArrayDeque<Configuration> stack = new ArrayDeque<>();
    stack.push(new Configuration(new BitSet(), initialValue));
    while (!stack.isEmpty()) {
      Configuration current = stack.pop();
      if (current.linearized().nextClearBit(unknownCount) == steps.size()) {
        return Verdict.LINEARIZABLE;
      }
      if (visited.size() > MAX_CONFIGURATION_COUNT) {
        return Verdict.LIMIT_EXCEEDED;
      }
      for (int index : findEnabledSteps(current)) {
        BitSet linearized = (BitSet) current.linearized().clone();
        linearized.set(index);
        Function<Value, Value> effect = steps.get(index).effect();
        Configuration next =
            new Configuration(
                linearized, effect == null ? current.value() : effect.apply(current.value()));
        if (visited.add(next)) {
          stack.push(next);
        }
      }
    }
    return Verdict.NOT_LINEARIZABLE;
  }

  /** Returns the steps that may come next. An enabled read loses no solution, so it comes alone. */
  private int[] findEnabledSteps(Configuration current) {
    BitSet linearized = current.linearized();
    long earliestEnd = Long.MAX_VALUE;
    for (int index = linearized.nextClearBit(unknownCount);
        index < steps.size() && steps.get(index).startMicros() <= earliestEnd;
        index = linearized.nextClearBit(index + 1)) {
      earliestEnd = Math.min(earliestEnd, steps.get(index).endMicros());
    }
    IntArrayList enabled = new IntArrayList(2);
    for (int index = linearized.nextClearBit(0);
        index < steps.size();
        index = linearized.nextClearBit(index + 1)) {
      Step step = steps.get(index);
      if (step.startMicros() > earliestEnd) {
        if (index >= unknownCount) {
          break;
        }
      } else if ((!step.followsPrevious() || linearized.get(index - 1))
          && step.precondition().test(current.value())) {
        if (step.effect() == null) {
          return new int[] {index};
        }
        enabled.add(index);
      }
    }
    return enabled.toIntArray();
  }
}
