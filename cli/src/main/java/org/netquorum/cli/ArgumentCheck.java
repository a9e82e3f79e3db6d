package org.netquorum.cli;

import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/** Refuses the arguments that the parser accepts, but that no command would use as given. */
final class ArgumentCheck {
  private ArgumentCheck() {}

  static void checkArguments(ParseResult root) {
    for (String argument : root.originalArgs()) {
      // The JVM replaces each undecodable byte, which makes different ids equal.
      if (argument.indexOf('\ufffd') >= 0) {
        throw new ParameterException(
            root.commandSpec().commandLine(),
            "the argument \"%s\" is not valid text in the locale's encoding %s; pass UTF-8 with LC_ALL=C.UTF-8"
                .formatted(argument, System.getProperty("native.encoding")));
      }
    }
    for (ParseResult parent = root; parent.hasSubcommand(); parent = parent.subcommand()) {
      CommandSpec subcommand = parent.subcommand().commandSpec();
      for (OptionSpec option : parent.matchedOptions()) {
        if (!option.usageHelp() && !option.versionHelp()) {
          String name = option.longestName();
          throw new ParameterException(
              subcommand.commandLine(),
              "%s %s the subcommand %s"
                  .formatted(
                      name,
                      subcommand.findOption(name) == null ? "is not an option of" : "must follow",
                      subcommand.name()));
        }
      }
    }
  }
}
