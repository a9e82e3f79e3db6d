package org.netquorum.southbound.openflow;

import java.util.ArrayList;
import java.util.List;
import org.netquorum.model.DemandOptions.Payload;

/**
 * The rules for labelled packets that arrive on a link.
 *
 * <p>A packet with one label follows per-hop rules, which are in table 0 and match its port. A
 * packet with a stack follows shared rules. Only the port of a link leads to them: first to the pop
 * table, where a segment may end, and then to the label table. No rule changes a TTL, since the
 * length of a path has no limit.
 */
public final class TransitRules {
  private static final int SHARED_PRIORITY = 2;
  private static final FlowMatch STACK_MATCH =
      FlowMatch.ANY_MPLS.withField(MatchField.ofBottomOfStack(false));
  private static final FlowMatch LAST_LABEL_MATCH =
      FlowMatch.ANY_MPLS.withField(MatchField.LAST_LABEL);

  private TransitRules() {}

  /** Creates the shared rule that forwards a segment. */
  public static FlowRule createSwapRule(
      Pipeline pipeline, int label, long revision, int nextLabel, int outPort) {
    return Pipeline.createOwnRule(
        new FlowKey(pipeline.getLabelTable(), SHARED_PRIORITY, STACK_MATCH.withLabel(label)),
        revision,
        List.of(
            new Instruction.ApplyActions(
                new Action.SetLabel(nextLabel),
                LabelActions.SET_RESERVED_QUEUE,
                new Action.Output(outPort))));
  }

  /** Creates the shared rule that ends a segment, after which the next label is looked up. */
  public static FlowRule createPopRule(Pipeline pipeline, int label, long revision) {
    return Pipeline.createOwnRule(
        new FlowKey(pipeline.getFirstPrivateTable(), SHARED_PRIORITY, STACK_MATCH.withLabel(label)),
        revision,
        List.of(
            new Instruction.ApplyActions(LabelActions.POP_TO_LABEL),
            new Instruction.GotoTable(pipeline.getLabelTable())));
  }

  /** Creates the shared rule that delivers the payload under a service label. */
  public static FlowRule createServiceRule(
      Pipeline pipeline, int label, long revision, Payload payload, int egressPort) {
    return Pipeline.createOwnRule(
        new FlowKey(pipeline.getLabelTable(), SHARED_PRIORITY, LAST_LABEL_MATCH.withLabel(label)),
        revision,
        payload == Payload.ETHERNET
            ? Pseudowire.createEgressInstructions(pipeline, egressPort)
            : List.of(
                new Instruction.ApplyActions(
                    LabelActions.POP_TO_IPV4, new Action.Output(egressPort))));
  }

  /** Creates the transit rule of a per-hop path. */
  public static FlowRule createHopRule(
      Pipeline pipeline, int inPort, int label, long revision, int nextLabel, int outPort) {
    return createPerHopRule(pipeline, inPort, label, revision, new int[] {nextLabel}, outPort);
  }

  /** Creates the last rule of a per-hop path. */
  public static FlowRule createEgressRule(
      Pipeline pipeline, int inPort, int label, long revision, Payload payload, int egressPort) {
    return payload == Payload.ETHERNET
        ? Pipeline.createOwnRule(
            Pipeline.getKey(FlowMatch.ofLabel(inPort, label)),
            revision,
            Pseudowire.createEgressInstructions(pipeline, egressPort))
        : createPerHopRule(pipeline, inPort, label, revision, new int[0], egressPort);
  }

  private static FlowRule createPerHopRule(
      Pipeline pipeline, int inPort, int label, long revision, int[] outLabels, int outPort) {
    FlowMatch match = FlowMatch.ofLabel(inPort, label);
    return Pipeline.createOwnRule(
        Pipeline.getKey(match),
        revision,
        List.of(
            new Instruction.ApplyActions(
                LabelActions.createActions(pipeline.dialect(), match, outLabels, outPort))));
  }

  /** Returns the label of the shared rule with {@code key}, or -1 for the key of another rule. */
  public static int findSharedLabel(Pipeline pipeline, FlowKey key) {
    int label = key.match().label();
    if (label == 0 || key.priority() != SHARED_PRIORITY) {
      return -1;
    }
    boolean isLabelTable = key.table() == pipeline.getLabelTable();
    boolean isShared =
        key.match().equals(STACK_MATCH.withLabel(label))
            ? isLabelTable || key.table() == pipeline.getFirstPrivateTable()
            : isLabelTable && key.match().equals(LAST_LABEL_MATCH.withLabel(label));
    return isShared ? label : -1;
  }

  /** Creates the static rules of segments and Ethernet services: one per link, and up to six. */
  public static List<FlowRule> createStaticRules(Pipeline pipeline, int[] linkPorts) {
    List<FlowRule> rules = new ArrayList<>();
    rules.add(
        Pipeline.createOwnRule(
            new FlowKey(pipeline.getFirstPrivateTable(), 0, STACK_MATCH),
            0,
            List.of(new Instruction.GotoTable(pipeline.getLabelTable()))));
    if (pipeline.dialect() == Dialect.OPEN_VSWITCH) {
      rules.addAll(Pseudowire.createStaticRules(pipeline));
    }
    List<Instruction> entry = createEntryInstructions(pipeline);
    for (int port : linkPorts) {
      rules.add(Pipeline.createOwnRule(getSegmentEntryKey(port), 0, entry));
    }
    return rules;
  }

  private static List<Instruction> createEntryInstructions(Pipeline pipeline) {
    List<Action> detachment = new ArrayList<>();
    LabelActions.addTagDetachment(pipeline.dialect(), detachment);
    Instruction goToPopTable = new Instruction.GotoTable(pipeline.getFirstPrivateTable());
    return detachment.isEmpty()
        ? List.of(goToPopTable)
        : List.of(new Instruction.ApplyActions(detachment), goToPopTable);
  }

  /** Creates a segment entry that passes {@code meterId}, or that drops all packets if it is 0. */
  public static FlowRule createLimitRule(Pipeline pipeline, int inPort, int meterId) {
    List<Instruction> instructions = new ArrayList<>();
    if (meterId != 0) {
      instructions.add(new Instruction.Meter(meterId));
      instructions.addAll(createEntryInstructions(pipeline));
    }
    return Pipeline.createOwnRule(getLimitKey(inPort), 0, instructions);
  }

  public static FlowKey getLimitKey(int inPort) {
    return new FlowKey(0, Pipeline.SEGMENT_ENTRY_PRIORITY + 1, STACK_MATCH.withInPort(inPort));
  }

  public static boolean isLimitKey(FlowKey key) {
    return key.priority() == Pipeline.SEGMENT_ENTRY_PRIORITY + 1
        && key.equals(getLimitKey(key.match().inPort()));
  }

  public static FlowKey getSegmentEntryKey(int inPort) {
    return new FlowKey(0, Pipeline.SEGMENT_ENTRY_PRIORITY, STACK_MATCH.withInPort(inPort));
  }

  /** Returns whether paths and probes work without the static {@code rule}. */
  public static boolean isOptionalRule(Pipeline pipeline, FlowRule rule) {
    return Pseudowire.isOptionalRule(pipeline, rule) || IsolationRules.isFilterOrPortRule(rule);
  }

  /** Returns whether {@code rule} is one of {@link #createStaticRules}. */
  public static boolean isStaticPathRule(Pipeline pipeline, FlowRule rule) {
    return rule.hasCookieOf(0)
        && (rule.table() == pipeline.getFrameTable()
            || rule.match().withInPort(0).equals(STACK_MATCH));
  }
}
