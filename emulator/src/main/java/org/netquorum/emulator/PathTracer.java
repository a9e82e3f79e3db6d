package org.netquorum.emulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.netquorum.api.Hop;
import org.netquorum.emulator.wire.Packet;
import org.netquorum.emulator.wire.Rule;
import org.netquorum.emulator.wire.SwitchTables;
import org.netquorum.emulator.wire.Trace;

/**
 * Traces a path to which no ingress rule leads, such as a standby, from its second switch. The API
 * names no labels, so the possible stacks are read from the flow tables, starting at the egress.
 */
public final class PathTracer {
  private static final int FIRST_SEGMENT_LABEL = 1 << 19;

  /**
   * One direction of a path.
   *
   * @param cookie that of the reservation's ingress rule
   */
  public record Path(List<Hop> hops, long cookie, boolean isEthernet) {
    public Path reverse() {
      return new Path(
          hops.reversed().stream()
              .map(hop -> hop.toBuilder().setInPort(hop.getOutPort()).setOutPort(hop.getInPort()))
              .map(Hop.Builder::build)
              .toList(),
          cookie,
          isEthernet);
    }
  }

  /** An {@code outLabel} of 0 stands for the rules that pop their label. */
  private record Output(String switchId, int outPort, int outLabel) {}

  private final Map<Output, List<Rule>> rulesByOutput = new HashMap<>();

  public void addTables(SwitchTables tables) {
    for (Rule rule : tables.getRulesList()) {
      if (rule.getInLabel() != 0 && rule.getMeterId() == 0) {
        int outPort = rule.getOutLabel() == 0 ? 0 : rule.getOutPort();
        rulesByOutput
            .computeIfAbsent(
                new Output(tables.getSwitch(), outPort, rule.getOutLabel()),
                _ -> new ArrayList<>(1))
            .add(rule);
      }
    }
  }

  /**
   * Returns, for each path, the traces that are delivered along it. It has none if a rule is
   * missing, and several if the segments of other paths cover it too.
   */
  public List<List<Trace>> tracePaths(EmulatorClient emulators, List<Path> paths) {
    List<List<Trace>> traces =
        emulators.tracePacketGroups(paths.stream().map(this::listPackets).toList());
    return IntStream.range(0, paths.size())
        .mapToObj(index ->
            traces.get(index).stream()
                .filter(trace -> followsPath(trace, paths.get(index)))
                .toList())
        .toList();
  }

  private static boolean followsPath(Trace trace, Path path) {
    return trace.getOutcome() == Trace.Outcome.DELIVERED
        && trace.getHopsList().stream()
            .map(hop -> List.of(hop.getSwitch(), hop.getOutPort()))
            .toList()
            .equals(
                path.hops().stream()
                    .skip(1)
                    .map(hop -> List.of(hop.getSwitch(), hop.getOutPort()))
                    .toList());
  }

  private List<Packet> listPackets(Path path) {
    List<List<Integer>> stacks = listPerHopStacks(path);
    Hop second = path.hops().get(1);
    return (stacks.isEmpty() ? listSegmentStacks(path) : stacks)
        .stream()
            .map(stack ->
                Packet.newBuilder()
                    .setSwitch(second.getSwitch())
                    .setInPort(second.getInPort())
                    .setLabel(stack.getFirst())
                    .addAllInnerLabels(stack.subList(1, stack.size()))
                    .setEncapsulated(path.isEthernet())
                    .build())
            .toList();
  }

  private List<List<Integer>> listPerHopStacks(Path path) {
    List<Integer> labels = List.of(0);
    for (Hop hop : path.hops().subList(1, path.hops().size()).reversed()) {
      labels =
          labels.stream()
              .flatMap(label -> findRules(hop, label))
              .filter(
                  rule -> rule.getInPort() == hop.getInPort() && rule.getCookie() == path.cookie())
              .map(Rule::getInLabel)
              .toList();
    }
    return labels.stream().map(List::of).toList();
  }

  private List<List<Integer>> listSegmentStacks(Path path) {
    Hop egress = path.hops().getLast();
    List<List<Integer>> stacks =
        findSharedLabels(egress, 0)
            .filter(label -> label < FIRST_SEGMENT_LABEL)
            .flatMap(serviceLabel -> pushSegmentEnd(egress, List.of(serviceLabel)))
            .toList();
    for (Hop hop : path.hops().subList(1, path.hops().size() - 1).reversed()) {
      stacks =
          stacks.stream()
              .flatMap(stack ->
                  findSharedLabels(hop, stack.getFirst())
                      .map(label -> pushLabel(label, stack.subList(1, stack.size()))))
              .flatMap(stack ->
                  Stream.concat(
                      Stream.of(stack),
                      stack.size() == 2 ? pushSegmentEnd(hop, stack) : Stream.of()))
              .toList();
    }
    return stacks;
  }

  private Stream<List<Integer>> pushSegmentEnd(Hop hop, List<Integer> stack) {
    return findSharedLabels(hop, 0)
        .filter(label -> label >= FIRST_SEGMENT_LABEL)
        .map(label -> pushLabel(label, stack));
  }

  private static List<Integer> pushLabel(int label, List<Integer> stack) {
    return Stream.concat(Stream.of(label), stack.stream()).toList();
  }

  private Stream<Integer> findSharedLabels(Hop hop, int outLabel) {
    return findRules(hop, outLabel).filter(rule -> rule.getTableId() != 0).map(Rule::getInLabel);
  }

  private Stream<Rule> findRules(Hop hop, int outLabel) {
    Output output = new Output(hop.getSwitch(), outLabel == 0 ? 0 : hop.getOutPort(), outLabel);
    return rulesByOutput.getOrDefault(output, List.of()).stream();
  }
}
