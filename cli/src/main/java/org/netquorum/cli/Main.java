package org.netquorum.cli;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.netquorum.client.NetquorumException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;

/** The entry point of {@code bin/netquorum}. */
@Command(
    name = "netquorum",
    description = "Reserves network paths with guaranteed bandwidth and delay.",
    mixinStandardHelpOptions = true,
    versionProvider = Main.VersionProvider.class)
public final class Main {
  private static final List<Class<?>> COMMANDS =
      List.of(
          // Cluster commands.
          BenchCommand.class,
          CheckCommand.class,
          InitCommand.class,
          SwitchCertificateCommand.class,
          DemoCommand.class,
          LocalCommand.class,
          EmulatorCommand.class,
          VerifyCommand.class,
          ControllerCommand.class,
          LifecycleCommands.AddController.class,
          LifecycleCommands.RemoveController.class,
          LifecycleCommands.RevokeController.class,
          LifecycleCommands.Drain.class,
          LifecycleCommands.AcceptDisks.class,
          LifecycleCommands.FinalizeUpgrade.class,
          LifecycleCommands.SaveBackup.class,
          // Client commands.
          TraceCommand.class,
          ReserveCommand.class,
          EditCommands.Resize.class,
          EditCommands.Edit.class,
          EditCommands.Reroute.class,
          ReservationCommands.Release.class,
          ReservationCommands.Get.class,
          ReservationCommands.ListAll.class,
          EventCommands.History.class,
          EventCommands.ListAll.class,
          UsageCommand.class,
          SimulateCommand.class,
          OwnerCommand.class,
          MoveForeignRulesCommand.class,
          LinksCommand.class,
          TopologyCommand.class,
          LoadCommand.class,
          QuorumCommand.class,
          TokenCommand.class,
          TenantCommand.class,
          StatusCommand.class);

  private Main() {}

  public static void main(String[] arguments) {
    CommandLine parser =
        Boolean.getBoolean("netquorum.clientCommand")
            ? prepareClientCommand(arguments)
            : createCommandLine(arguments);
    int exitCode = parser.execute(arguments);
    // The reader of a pipe may close it early, as head does.
    if (exitCode == CommandLine.ExitCode.OK && System.out.checkError() && isOutputSeekable()) {
      printError(parser, "cannot write to stdout; the output is incomplete");
      exitCode = CommandLine.ExitCode.SOFTWARE;
    }
    System.exit(exitCode);
  }

  private static boolean isOutputSeekable() {
    try {
      return new FileOutputStream(FileDescriptor.out).getChannel().position() >= 0;
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns a parser, and initializes the client's libraries in parallel. */
  private static CommandLine prepareClientCommand(String[] arguments) {
    LibraryInitializer libraries = LibraryInitializer.start(List.of(arguments).contains("--json"));
    CommandLine parser = createCommandLine(arguments);
    libraries.awaitCompletion();
    return parser;
  }

  /** Returns a parser for {@code arguments}. Only the command that they name is initialized. */
  public static CommandLine createCommandLine(String... arguments) {
    List<Class<?>> selected =
        COMMANDS.stream()
            .filter(command ->
                arguments.length > 0
                    && command.getAnnotation(Command.class).name().equals(arguments[0]))
            .toList();
    CommandLine root = new CommandLine(new Main());
    boolean isVersionRequest = List.of(arguments).equals(List.of("--version"));
    (selected.isEmpty() && !isVersionRequest ? COMMANDS : selected).forEach(root::addSubcommand);
    addHelpOptions(root);
    return root.setExpandAtFiles(false)
        .setAllowSubcommandsAsOptionParameters(true)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionStrategy(result -> {
          ArgumentCheck.checkArguments(result);
          return new CommandLine.RunLast().execute(result);
        })
        .setParameterExceptionHandler((failure, ignored) -> reportUsageError(failure))
        .setExecutionExceptionHandler(
            (failure, command, ignored) -> reportFailure(failure, command));
  }

  private static void addHelpOptions(CommandLine command) {
    if (command.getCommandSpec().findOption("--help") == null) {
      command
          .getCommandSpec()
          .addOption(
              CommandLine.Model.OptionSpec.builder("--help")
                  .usageHelp(true)
                  .description("Show this help message and exit.")
                  .build());
    }
    command.getSubcommands().values().forEach(Main::addHelpOptions);
  }

  private static int reportUsageError(ParameterException failure) {
    CommandLine command = failure.getCommandLine();
    printError(
        command,
        "%s (see \"%s --help\")"
            .formatted(failure.getMessage(), command.getCommandSpec().qualifiedName()));
    return CommandLine.ExitCode.USAGE;
  }

  private static int reportFailure(Exception failure, CommandLine command) {
    printError(command, describeFailure(failure));
    if (System.getenv("NETQUORUM_STACK_TRACE") != null) {
      failure.printStackTrace(command.getErr());
    }
    return CommandLine.ExitCode.SOFTWARE;
  }

  static String describeFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    boolean wrapper =
        failure instanceof CompletionException
            || failure instanceof ExecutionException
            || failure instanceof UncheckedIOException;
    // A wrapper with its own message adds context, such as the directory of a failed write.
    if (wrapper && cause != null && cause.toString().equals(failure.getMessage())) {
      return describeFailure(cause);
    }
    return switch (failure) {
      case NetquorumException error -> error.getReason() + ": " + error.getMessage();
      case NoSuchFileException error ->
          error.getFile()
              + ": "
              + Objects.requireNonNullElse(error.getReason(), "no such file or directory");
      case AccessDeniedException error -> error.getFile() + ": permission denied";
      case FileAlreadyExistsException error ->
          error.getFile() + ": " + Objects.requireNonNullElse(error.getReason(), "already exists");
      default -> Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    };
  }

  static void printError(CommandLine command, String message) {
    command.getErr().println("netquorum: " + Table.escapeText(message));
    command.getErr().flush();
  }

  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"netquorum " + Main.class.getPackage().getImplementationVersion()};
    }
  }
}
