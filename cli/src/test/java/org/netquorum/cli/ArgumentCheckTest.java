package org.netquorum.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.consensus.reconfiguration.MembershipChanger;

/** An argument that a command would ignore or alter is a usage error. */
class ArgumentCheckTest {
  @ParameterizedTest
  @CsvSource({
    "topology --url http://127.0.0.1:1 remove-switch a, --url must follow the subcommand",
    "topology --directory absent remove-link a 1, --directory must follow the subcommand",
    "topology --region east load absent.json, --region is not an option of the subcommand",
    "switch-certificate issue absent --dpid 0000000000000010, may be hexadecimal",
    "release m\ufffdller, is not valid text"
  })
  void argumentIsRefused(String command, String expectedMessage) {
    CommandResult result = CommandResult.runInProcess(command.split(" ", -1));
    assertEquals(2, result.exitCode());
    assertTrue(result.error().contains(expectedMessage), result::error);
  }

  /** MINOR-761. */
  @Test
  void additionOfAControllerOutlastsItsCatchUpUnlessTheUserSetsATimeout() {
    assertTrue(
        parseTimeoutSeconds("add-controller", "file") * 1e9
            > MembershipChanger.CATCH_UP_TIMEOUT_NANOS);
    assertEquals(5, parseTimeoutSeconds("add-controller", "file", "--timeout=5"));
    assertEquals(15, parseTimeoutSeconds("remove-controller", "c1"));
  }

  private static double parseTimeoutSeconds(String... arguments) {
    return Main.createCommandLine(arguments)
        .parseArgs(arguments)
        .subcommand()
        .commandSpec()
        .findOption("--timeout")
        .getValue();
  }

  @Test
  void helpMayPrecedeASubcommand() {
    assertEquals(0, CommandResult.runInProcess("topology", "--help", "load", "file").exitCode());
  }
}
