package org.netquorum.model;

import static org.junit.jupiter.api.Assertions.assertThrows;

import org.junit.jupiter.api.function.Executable;

/** Assertions for the known issues of the README. */
public final class ExpectedFailures {
  private ExpectedFailures() {}

  /** Fails unless an assertion of {@code test} fails with a message that has {@code symptom}. */
  public static void expectFailure(String issueId, String symptom, Executable test) {
    AssertionError failure =
        assertThrows(AssertionError.class, test, "unexpected pass of known issue " + issueId);
    if (!String.valueOf(failure.getMessage()).contains(symptom)) {
      throw failure;
    }
  }
}
