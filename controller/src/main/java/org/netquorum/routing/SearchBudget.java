package org.netquorum.routing;

import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Aborts a computation whose path searches take too much work. */
public final class SearchBudget {
  /** The budget is tested each time the searches have settled this many switches. */
  public static final int SWITCHES_PER_CHECK = 64;

  private static final ScopedValue<BooleanSupplier> IS_EXHAUSTED = ScopedValue.newInstance();

  private static final class ExhaustedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ExhaustedException() {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }

  private SearchBudget() {}

  /** Returns a budget that ends after {@code maxSwitchCount} switches in all its searches. */
  public static BooleanSupplier createSwitchBudget(int maxSwitchCount) {
    int[] switchCount = {0};
    return () -> (switchCount[0] += SWITCHES_PER_CHECK) > maxSwitchCount;
  }

  /** Runs {@code computation}, and returns null if {@code isExhausted} aborted it. */
  public static <T> @Nullable T runWithinBudget(
      BooleanSupplier isExhausted, Supplier<T> computation) {
    try {
      return ScopedValue.where(IS_EXHAUSTED, isExhausted).call(computation::get);
    } catch (ExhaustedException _) {
      return null;
    }
  }

  /** Does nothing outside {@link #runWithinBudget}. */
  static void checkBudget() {
    if (IS_EXHAUSTED.isBound() && IS_EXHAUSTED.get().getAsBoolean()) {
      throw new ExhaustedException();
    }
  }
}
