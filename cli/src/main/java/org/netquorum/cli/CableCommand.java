package org.netquorum.cli;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.netquorum.emulator.ClusterFile;
import org.netquorum.emulator.EmulatorClient;
import org.netquorum.emulator.wire.CableChange;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "cable", description = "Miswire or damage the emulated cable in a port.")
@SuppressWarnings("NullAway.Init")
final class CableCommand extends LocalCommand.Subcommand {
  enum Loss {
    NONE,
    SENT,
    RECEIVED,
    BOTH
  }

  static final class Change {
    @Option(
        names = "--swap-with",
        paramLabel = "SWITCH:PORT",
        description = "Exchange the plugs in the two ports. A second call undoes the first.")
    @Nullable String swappedEnd;

    @Option(
        names = "--connect-to",
        paramLabel = "SWITCH:PORT",
        description = "Connect two access ports with a cable that the topology lacks.")
    @Nullable String connectedEnd;

    @Option(names = "--remove", description = "Remove a cable that --connect-to has added.")
    boolean removes;

    @Option(
        names = "--drop",
        paramLabel = "PACKETS",
        description = "Lose packets while the carrier stays: sent, received, both or none.")
    @Nullable Loss loss;

    @Option(
        names = "--mtu",
        paramLabel = "BYTES",
        description = "Lose frames whose payload and labels are longer. 0 removes the limit.")
    @Nullable Integer mtuBytes;
  }

  private record End(String switchId, int port) {}

  @Parameters(index = "0", paramLabel = "SWITCH", description = "The switch's id.")
  private String switchId;

  @Parameters(index = "1", paramLabel = "PORT", description = "The port's number.")
  private int port;

  @ArgGroup(multiplicity = "1")
  private Change change;

  @Option(
      names = "--carrier-loss",
      description = "With --swap-with: take both links down during the swap.")
  private boolean losesCarrier;

  @Override
  public Integer call() throws IOException {
    if (losesCarrier && change.swappedEnd == null) {
      throw new IllegalArgumentException("--carrier-loss requires --swap-with");
    }
    try (EmulatorClient emulators = EmulatorClient.connect(ClusterFile.read(directory))) {
      if (change.swappedEnd != null) {
        End other = parseEnd("--swap-with", change.swappedEnd);
        emulators.swapCables(switchId, port, other.switchId(), other.port(), losesCarrier);
      } else if (change.connectedEnd != null) {
        End other = parseEnd("--connect-to", change.connectedEnd);
        emulators.addCable(switchId, port, other.switchId(), other.port());
      } else if (change.loss != null) {
        emulators.setPacketLoss(switchId, port, CableChange.Loss.valueOf(change.loss.name()));
      } else if (change.mtuBytes != null) {
        emulators.setMtu(switchId, port, change.mtuBytes);
      } else if (change.removes) {
        emulators.removeCable(switchId, port);
      }
    }
    return 0;
  }

  /** The id may itself contain colons. */
  private static End parseEnd(String option, String text) {
    int separator = text.lastIndexOf(':');
    if (separator < 1 || !text.substring(separator + 1).matches("[0-9]{1,5}")) {
      throw new IllegalArgumentException(
          option + " \"" + text + "\" must have the form SWITCH:PORT");
    }
    return new End(text.substring(0, separator), Integer.parseInt(text.substring(separator + 1)));
  }
}
