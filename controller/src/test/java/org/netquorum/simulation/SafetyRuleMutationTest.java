package org.netquorum.simulation;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.consensus.simulation.MutantLoader;

/** Breaks the safety rules that few simulator seeds exercise, and requires a named test to fail. */
@Tag("mutation")
class SafetyRuleMutationTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          ignore session tokens ~ view/read/SessionGate \
          ~ if (isSatisfied.getAsBoolean()) ~ if (true) \
          ~ view.SessionSimulationTest ~ everySessionFollowsTheTrueHistory ~ SESSION_REGRESSION
          apply an abandoned write ~ reservation/admission/RequestRules \
          ~ case RESIZE -> isSuperseded ~ case RESIZE -> false \
          ~ reservation.PipelinedWriteTest ~ timedOutWriteDoesNotUndoTheNextRequest ~ but was: <200>
          read a record before it is visible ~ reservation/request/ReservationReader \
          ~ record.modifiedIndex() ~ 0 \
          ~ reservation.ReadVisibilityTest ~ readAndListingWaitUntilTheRecordIsVisible ~ the read did not wait
          list a record before it is visible ~ reservation/request/ReservationReader \
          ~ log.getAppliedIndex(), reply, () -> reply.complete(result) ~ 0, reply, () -> reply.complete(result) \
          ~ reservation.ReadVisibilityTest ~ readAndListingWaitUntilTheRecordIsVisible ~ the listing did not wait
          read a release before it is visible ~ reservation/request/ReservationReader \
          ~ state.getLastWriteIndex(id) ~ 0 \
          ~ reservation.ReadVisibilityTest ~ readWaitsUntilTheReleaseIsVisible ~ the read did not wait
          fence after a failed ownership read ~ southbound/session/FencingReads \
          ~ confirmed && isLocal ~ isLocal \
          ~ southbound.FencingTest ~ deposedOwnerDoesNotFenceARestartedSwitch ~ is violated|expected: <-1>
          """)
  void brokenRuleFailsItsTest(
      String bug,
      String className,
      String original,
      String replacement,
      String testClassName,
      String methodName,
      String expectedMessagePattern,
      @TempDir Path outputDirectory)
      throws IOException, ReflectiveOperationException {
    new MutantLoader(
            SeededBugTest.RELOADED_CLASSES, className, original, replacement, outputDirectory)
        .assertTestFails("org.netquorum." + testClassName, methodName, expectedMessagePattern);
  }
}
