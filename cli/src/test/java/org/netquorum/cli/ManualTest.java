package org.netquorum.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine.ParameterException;

/** Compares the manual's commands with the parser, and its links with their targets. */
class ManualTest {
  private static final Path HOME = Path.of(System.getProperty("netquorum.home"));
  private static final Pattern SHELL_BLOCK = Pattern.compile("(?s)```sh\n(.*?)```");
  private static final Pattern COMMAND = Pattern.compile("(?m)(?:^|bin/|; )netquorum ([^#>\n]*)");
  private static final Pattern ARGUMENT = Pattern.compile("\"[^\"]*\"|\\S+");
  private static final Pattern LINK = Pattern.compile("]\\(([^:#)\\s]*(?:#[^)]*)?)\\)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)");

  @Test
  void everyExampleCommandParses() throws IOException {
    List<String> failures = new ArrayList<>();
    int commandCount = 0;
    for (Path page : listPages()) {
      for (String block : findGroups(SHELL_BLOCK, Files.readString(page))) {
        for (String command : findGroups(COMMAND, block.replace("\\\n", " "))) {
          commandCount++;
          // The only shell variables among the arguments are dpids.
          String[] arguments =
              ARGUMENT
                  .matcher(command.replace("$dpid", "1"))
                  .results()
                  .map(argument -> argument.group().replace("\"", ""))
                  .toArray(String[]::new);
          try {
            Main.createCommandLine(arguments)
                .setDefaultValueProvider(
                    option -> option.paramLabel().equals("D") ? "NETQUORUM_DIRECTORY" : null)
                .parseArgs(arguments);
          } catch (ParameterException failure) {
            failures.add(page.getFileName() + ": " + command + ": " + failure.getMessage());
          }
        }
      }
    }
    assertEquals(List.of(), failures);
    assertTrue(commandCount > 50, "only " + commandCount + " commands were found");
  }

  @Test
  void everyRelativeLinkNamesAnExistingFileAndHeading() throws IOException {
    List<String> failures = new ArrayList<>();
    for (Path page : listPages()) {
      for (String link : findGroups(LINK, Files.readString(page))) {
        String[] parts = link.split("#", 2);
        Path target = parts[0].isEmpty() ? page : page.resolveSibling(parts[0]);
        if (!Files.exists(target)
            || (parts.length > 1 && !listAnchors(target).contains(parts[1]))) {
          failures.add(page.getFileName() + ": " + link);
        }
      }
    }
    assertEquals(List.of(), failures);
  }

  private static List<Path> listPages() throws IOException {
    try (Stream<Path> files = Files.list(HOME.resolve("docs"))) {
      return Stream.concat(Stream.of("README.md", "CHANGELOG.md").map(HOME::resolve), files)
          .filter(file -> file.toString().endsWith(".md"))
          .toList();
    }
  }

  private static List<String> listAnchors(Path page) throws IOException {
    return findGroups(HEADING, Files.readString(page)).stream()
        .map(title -> title.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-'))
        .toList();
  }

  private static List<String> findGroups(Pattern pattern, String text) {
    return pattern.matcher(text).results().map(match -> match.group(1)).toList();
  }
}
