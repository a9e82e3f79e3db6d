package org.netquorum.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An argument that a command would ignore or alter is a usage error. */
class ArgumentCheckTest {
  @ParameterizedTest
  @CsvSource({
    "topology --url http://127.0.0.1:1 remove-switch a, --url must follow the subcommand",
    "topology --directory absent remove-link a 1, --directory must follow the subcommand",
    "topology --region east load absent.json, --region is not an option of the subcommand",
    "release m\ufffdller, is not valid text"
  })
  void argumentIsRefused(String command, String expectedMessage) {
    CommandResult result = CommandResult.runInProcess(command.split(" ", -1));
    assertEquals(2, result.exitCode());
    assertTrue(result.error().contains(expectedMessage), result::error);
  }

  @Test
  void helpMayPrecedeASubcommand() {
    assertEquals(0, CommandResult.runInProcess("topology", "--help", "load", "file").exitCode());
  }
}
