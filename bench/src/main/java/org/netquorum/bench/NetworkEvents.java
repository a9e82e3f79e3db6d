package org.netquorum.bench;

import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.netquorum.bench.LiveReservations.Route;
import org.netquorum.bench.Operation.Kind;
import org.netquorum.emulator.EmulatorClient;
import org.netquorum.history.NetworkIndex;

/** Fails and repairs links and switches through the emulators. Thread-safe. */
final class NetworkEvents {
  /** One {@code --fail} option; {@code untilMicros} is -1 for a repair at the end of the run. */
  record ScheduledFailure(long atMicros, long untilMicros, String element) {
    /** Returns whether the element depends on the reservations at {@code atMicros}. */
    boolean isSelectedAtRunTime() {
      return element.equals(BUSIEST_SWITCH) || element.equals(BUSIEST_LINK);
    }
  }

  private static final Pattern FAILURE = Pattern.compile("(\\d{1,9})(?:-(\\d{1,9}))?=(.+)");
  private static final Pattern PORT = Pattern.compile("(.+):(\\d{1,9})");
  private static final String BUSIEST_SWITCH = "busiest-switch";
  private static final String BUSIEST_LINK = "busiest-link";

  private final NetworkIndex network;
  private final EmulatorClient emulators;
  private final LiveReservations reservations;
  private final RestorationTracker restorations;
  private CompletableFuture<?> applied = CompletableFuture.completedFuture(null);

  NetworkEvents(
      NetworkIndex network,
      EmulatorClient emulators,
      LiveReservations reservations,
      RestorationTracker restorations) {
    this.network = network;
    this.emulators = emulators;
    this.reservations = reservations;
    this.restorations = restorations;
  }

  static void requireElement(NetworkIndex network, String switchId, int port, boolean hasPort) {
    if (network.findSwitch(switchId) == NetworkIndex.UNKNOWN) {
      throw new IllegalArgumentException("switch \"" + switchId + "\" is not in the topology");
    }
    if (hasPort && network.findDirection(switchId, port) == NetworkIndex.UNKNOWN) {
      throw new IllegalArgumentException("switch \"" + switchId + "\" has no link on port " + port);
    }
  }

  ScheduledFailure parseFailure(String text) {
    Matcher matcher = FAILURE.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "--fail must be AT_MS[-UNTIL_MS]=ELEMENT, but is \"" + text + "\"");
    }
    long atMicros = Long.parseLong(matcher.group(1)) * 1000;
    long untilMicros = matcher.group(2) == null ? -1 : Long.parseLong(matcher.group(2)) * 1000;
    if (untilMicros >= 0 && untilMicros <= atMicros) {
      throw new IllegalArgumentException(
          "--fail \"" + text + "\": UNTIL_MS must be greater than AT_MS");
    }
    selectElement(matcher.group(3));
    return new ScheduledFailure(atMicros, untilMicros, matcher.group(3));
  }

  /** Returns the operation that fails {@code element}. */
  Operation selectElement(String element) {
    Matcher port = PORT.matcher(element);
    if (element.equals(BUSIEST_LINK)) {
      int direction = 2 * findBusiest(network.getDirectionCount() / 2, 0, hop -> hop / 2);
      return createFailure(
          network.getSwitchId(network.getSource(direction)), network.getSourcePort(direction));
    } else if (element.equals(BUSIEST_SWITCH)) {
      // Only transit counts: a reservation that ends at a failed switch cannot be restored.
      return createFailure(
          network.getSwitchId(findBusiest(network.getSwitchCount(), 1, network::getSource)), 0);
    } else if (network.findSwitch(element) == NetworkIndex.UNKNOWN && port.matches()) {
      requireElement(network, port.group(1), Integer.parseInt(port.group(2)), true);
      return createFailure(port.group(1), Integer.parseInt(port.group(2)));
    }
    requireElement(network, element, 0, false);
    return createFailure(element, 0);
  }

  private static Operation createFailure(String switchId, int port) {
    return Operation.createForSwitch(
        0, port == 0 ? Kind.SWITCH_DOWN : Kind.LINK_DOWN, "", switchId, port);
  }

  private int findBusiest(int elementCount, int firstHop, IntUnaryOperator getElement) {
    int[] counts = new int[elementCount];
    int busiest = 0;
    for (Route route : reservations.getRoutes()) {
      for (int hop = firstHop; hop < route.getLinkCount(); hop++) {
        int element = getElement.applyAsInt(route.directions()[hop]);
        busiest = ++counts[element] > counts[busiest] ? element : busiest;
      }
    }
    return busiest;
  }

  void applyOperation(Operation operation) {
    setElementUp(operation, operation.kind() == Kind.LINK_UP || operation.kind() == Kind.SWITCH_UP);
  }

  /** Starts the change of the link or switch that {@code operation} names, without blocking. */
  synchronized void setElementUp(Operation operation, boolean up) {
    int switchIndex = network.findSwitch(operation.switchId());
    CompletableFuture<Void> change =
        operation.port() == 0
            ? emulators
                .setSwitchUp(operation.switchId(), up)
                .thenAccept(micros -> restorations.onSwitchChange(switchIndex, up, micros))
            : emulators
                .setLinkUp(operation.switchId(), operation.port(), up)
                .thenAccept(micros ->
                    restorations.onLinkChange(
                        network.findDirection(switchIndex, operation.port()) / 2, up, micros));
    applied = CompletableFuture.allOf(applied, change);
  }

  /** Waits for every change, and throws if one failed. */
  synchronized void awaitChanges() {
    applied.join();
  }
}
