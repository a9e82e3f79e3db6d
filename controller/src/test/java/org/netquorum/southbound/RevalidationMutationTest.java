package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.consensus.simulation.MutantLoader;

/** Shows that {@link RevalidationEvidenceTest} finds a confirmation on too little evidence. */
@Tag("mutation")
class RevalidationMutationTest {
  private static final Pattern RELOADED_CLASSES =
      Pattern.compile("org\\.netquorum\\.(?!api\\.|.*\\.wire\\.).*");

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          one expiry instead of two ~ completeTasks(pastFirstRound); ~ completeTasks(pastLoopEnd);
          no evidence ~ lastAdded++; ~ completeTasks(++lastAdded);
          """)
  void earlyConfirmationIsFound(
      String bug, String original, String replacement, @TempDir Path outputDirectory)
      throws IOException, ReflectiveOperationException {
    var scenario =
        new MutantLoader(
                RELOADED_CLASSES,
                "southbound/confirmation/ObservedFlowCache",
                original,
                replacement,
                outputDirectory)
            .loadClass(RevalidationEvidenceTest.class.getName())
            .getDeclaredMethod("runChangeDuringARound");
    scenario.setAccessible(true);
    Throwable failure =
        assertThrows(InvocationTargetException.class, () -> scenario.invoke(null)).getCause();
    assertTrue(String.valueOf(failure).contains("early confirmation"), failure::toString);
  }
}
