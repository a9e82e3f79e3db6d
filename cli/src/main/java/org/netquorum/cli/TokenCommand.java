package org.netquorum.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.CreateTokenRequest;
import org.netquorum.api.CreateTokenResponse;
import org.netquorum.api.ListTokensResponse;
import org.netquorum.api.RevokeTokenRequest;
import org.netquorum.api.RevokeTokenResponse;
import org.netquorum.client.NetquorumClient;
import org.netquorum.config.ConfigFile;
import org.netquorum.config.ControllerConfig;
import org.netquorum.reservation.Arguments;
import org.netquorum.token.TokenRecovery;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "token",
    description = "Create, list and revoke API tokens.",
    subcommands = {
      TokenCommand.Create.class,
      TokenCommand.ListAll.class,
      TokenCommand.Revoke.class,
      TokenCommand.Recover.class
    })
@SuppressWarnings("NullAway.Init")
final class TokenCommand {
  @Command(name = "create", description = "Create a token, and print its secret, only this once.")
  static final class Create extends ClientCommand<CreateTokenResponse> {
    @Parameters(paramLabel = "NAME", description = "A name that no other token has.")
    private String name;

    @Option(names = "--role", required = true, description = "reader, application or operator.")
    private String role;

    @Option(
        names = "--highest-priority",
        paramLabel = "N",
        description = "Let an application request priorities up to N, from 0 to the default of 4.")
    private @Nullable Integer highestPriority;

    @Option(
        names = "--tenant",
        paramLabel = "NAME",
        description =
            "The tenant whose reservations the token reaches, or * for a reader of all. Default: default.")
    private String tenant = "";

    @Override
    CreateTokenResponse sendRequest(NetquorumClient client) {
      CreateTokenRequest.Builder request =
          CreateTokenRequest.newBuilder().setName(name).setRole(role).setTenant(tenant);
      if (highestPriority != null) {
        request.setHighestPriority(highestPriority);
      }
      return client.createToken(request.build());
    }

    @Override
    void printResponse(CreateTokenResponse response, PrintWriter output) {
      output.println(response.getSecret());
    }
  }

  @Command(name = "list", description = "Show the name, role and tenant of each token.")
  static final class ListAll extends ClientCommand<ListTokensResponse> {
    @Override
    ListTokensResponse sendRequest(NetquorumClient client) {
      return client.listTokens();
    }

    @Override
    void printResponse(ListTokensResponse response, PrintWriter output) {
      Table table = new Table("NAME", "ROLE", "HIGHEST_PRIORITY", "TENANT");
      response
          .getTokensList()
          .forEach(token ->
              table.addRow(
                  token.getName(),
                  token.getRole(),
                  token.hasHighestPriority() ? token.getHighestPriority() : "",
                  token.getTenant()));
      table.print(output);
    }
  }

  @Command(name = "revoke", description = "Revoke a token, and end its streams.")
  static final class Revoke extends ClientCommand<RevokeTokenResponse> {
    @Parameters(paramLabel = "NAME", description = "The token's name.")
    private String name;

    @Override
    RevokeTokenResponse sendRequest(NetquorumClient client) {
      return client.revokeToken(RevokeTokenRequest.newBuilder().setName(name).build());
    }

    @Override
    void printResponse(RevokeTokenResponse response, PrintWriter output) {
      output.println(Table.escapeText("Revoked " + name + "."));
      if (response.getUnconfirmedControllersCount() > 0) {
        output.printf(
            "No confirmation from %s. A controller that runs but is cut off still serves status and views to the token.%n",
            String.join(", ", response.getUnconfirmedControllersList()));
      }
    }
  }

  @Command(
      name = "recover",
      description =
          "Create an operator token without having one. Run it on the host of a running controller, as its user.")
  static final class Recover implements Callable<Integer> {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @Spec private CommandSpec command;

    @Parameters(paramLabel = "NAME", description = "A name that no other token has.")
    private String name;

    @Option(
        names = "--config",
        required = true,
        paramLabel = "FILE",
        description = "The controller's config.json.")
    private Path configFile;

    @Override
    public Integer call() throws IOException, InterruptedException {
      ControllerConfig config = ConfigFile.read(configFile);
      if (config.credentials() == null) {
        throw new IOException(configFile + " has no credentials, so its cluster uses no tokens");
      }
      PrintWriter output = command.commandLine().getOut();
      output.println(
          TokenRecovery.createOperatorToken(
              config.dataDirectory(), Arguments.checkName("NAME", name), TIMEOUT));
      output.flush();
      return 0;
    }
  }
}
