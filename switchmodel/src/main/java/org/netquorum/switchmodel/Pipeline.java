package org.netquorum.switchmodel;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.switchmodel.Action.Simple;
import org.netquorum.switchmodel.Forwarding.DropReason;

/**
 * The passage of one packet through the tables of one switch, as in Open vSwitch's kernel datapath.
 *
 * <p>Open vSwitch collects header changes, and commits them to the packet at an output, at a clone,
 * and before it pushes a first label. A commit changes the labels before the VLAN tag, and Linux
 * drops a packet that has a tag when a label is pushed or popped. A rule therefore carries a tagged
 * packet only if an earlier commit has removed the tag.
 */
final class Pipeline {
  /** Open vSwitch drops a packet that would get more labels. */
  private static final int MAX_LABEL_COUNT = 3;

  /** Ends a loop of resubmits. */
  private static final int MAX_RULE_COUNT = 64;

  /** The first 16-bit port number, such as that of LOCAL, that stands for a 32-bit one. */
  private static final int FIRST_RESERVED_PORT = 0xff00;

  private final SwitchModel model;
  private final Lookup lookup;
  private final List<FlowRule> rules = new ArrayList<>(3);
  private final List<Forwarding.Output> outputs = new ArrayList<>(1);
  private final IntArrayList savedTags = new IntArrayList();
  private Packet packet;
  private @Nullable Meter meter;
  private @Nullable DropReason dropReason;
  private int queueId;
  private boolean hasEthernetHeader = true;
  private boolean hasCommittedTag;
  private int pendingLabelCountChange;

  Pipeline(SwitchModel model, Packet arrival, Lookup lookup) {
    this.model = model;
    this.lookup = lookup;
    packet = arrival.copy();
    hasCommittedTag = packet.isTagged();
  }

  Pipeline runTable(int tableId) {
    FlowRule rule = model.table.matchPacket(tableId, packet, lookup);
    if (rule == null) {
      dropReason = DropReason.TABLE_MISS;
      return this;
    }
    return runRule(rule);
  }

  Pipeline runRule(FlowRule rule) {
    rules.add(rule);
    return runActions(rule.decodeActions());
  }

  Pipeline runActions(List<Action> actions) {
    for (int index = 0; index < actions.size() && dropReason == null; index++) {
      runAction(actions.get(index));
    }
    return this;
  }

  Forwarding getResult() {
    DropReason reason = dropReason == null ? DropReason.NO_OUTPUT : dropReason;
    return new Forwarding(rules, meter, outputs, outputs.isEmpty() ? reason : null);
  }

  private void runAction(Action action) {
    switch (action) {
      case Action.Output(int port, int maxLength) -> addOutput(port, maxLength);
      case Action.SetField(Field field, long value) ->
          packet.setField(field, field == Field.VLAN ? value | OpenFlow.VLAN_PRESENT : value);
      case Action.SetQueue(int id) -> queueId = id;
      case Action.SetMplsTtl(int ttl) -> packet.setTtl(ttl);
      case Action.SetVlanTci(int tci) -> packet.vlanTci = tci;
      case Action.LoadVlan(int value) -> packet.vlanTci = (packet.vlanTci & 0xe000) | value;
      case Action.PopMpls(int etherType) -> {
        requireValidHeader(packet.popLabel(etherType));
        pendingLabelCountChange--;
      }
      case Action.ApplyGroup(int groupId) -> runGroup(model.findGroup(groupId, lookup));
      case Action.ApplyMeter(int meterId) -> applyMeter(model.findMeter(meterId));
      case Action.WriteMetadata(long value, long mask) ->
          packet.setField(
              Field.METADATA, (packet.getField(Field.METADATA) & ~mask) | (value & mask));
      case Action.GotoTable(int tableId) -> runTable(tableId);
      case Simple.PUSH_MPLS -> pushLabel();
      case Simple.DECREMENT_MPLS_TTL -> {
        requireValidHeader(packet.getTtl() > 1);
        packet.setTtl(Math.max(0, packet.getTtl() - 1));
      }
      case Simple.PUSH_VLAN -> packet.pushTag(0);
      case Simple.POP_VLAN -> packet.popTag();
      case Simple.SAVE_VLAN_TCI -> savedTags.push(packet.vlanTci);
      case Simple.RESTORE_VLAN_TCI -> {
        requireValidHeader(!savedTags.isEmpty());
        packet.vlanTci = savedTags.isEmpty() ? 0 : savedTags.popInt();
      }
      case Simple.COMMIT_CHANGES -> commitChanges();
      case Action.Resubmit(int tableId) -> resubmitPacket(tableId);
      case Simple.EXIT -> dropReason = DropReason.NO_OUTPUT;
      case Simple.OUTPUT_TO_METADATA -> {
        int port = (char) packet.getField(Field.METADATA);
        addOutput(port >= FIRST_RESERVED_PORT ? port | 0xffff_0000 : port, 0);
      }
      case Simple.ENCAP_MPLS -> {
        commitChanges();
        packet = packet.encapsulateFrame();
        hasEthernetHeader = false;
      }
      case Simple.ENCAP_ETHERNET -> {
        requireValidHeader(!hasEthernetHeader);
        hasEthernetHeader = true;
      }
      case Simple.DECAP_HEADER -> {
        commitChanges();
        requireValidHeader(hasEthernetHeader && !packet.isTagged());
        hasEthernetHeader = false;
      }
      case Simple.DECAP_TO_ETHERNET -> {
        Packet frame = hasEthernetHeader ? null : packet.decapsulateFrame();
        requireValidHeader(frame != null);
        packet = frame == null ? packet : frame;
        hasEthernetHeader = true;
        hasCommittedTag = packet.isTagged();
      }
    }
  }

  private void resubmitPacket(int tableId) {
    FlowRule rule = model.table.matchPacket(tableId, packet, lookup);
    if (rules.size() >= MAX_RULE_COUNT) {
      dropReason = DropReason.NO_OUTPUT;
    } else if (rule != null) {
      runRule(rule);
    }
  }

  private void pushLabel() {
    if (packet.getLabelCount() == 0) {
      commitChanges();
    }
    requireValidHeader(!model.isOpenVSwitch() || packet.getLabelCount() < MAX_LABEL_COUNT);
    packet.pushLabel(packet.getLabel(0));
    pendingLabelCountChange++;
  }

  /** A cached flow whose meter has been deleted passes without one. */
  private void applyMeter(@Nullable Meter applied) {
    meter = meter == null ? applied : meter;
    if (applied != null && !applied.passesPackets()) {
      dropReason = DropReason.BURST_TOO_SMALL;
    }
  }

  /** Each bucket works on a copy. The model does not hash, so SELECT takes its first bucket. */
  private void runGroup(@Nullable Group group) {
    if (group == null) {
      return;
    }
    Packet original = packet;
    boolean hadCommittedTag = hasCommittedTag;
    int labelCountChange = pendingLabelCountChange;
    for (Group.Bucket bucket : group.buckets()) {
      if (group.type() != Group.Type.FAST_FAILOVER || model.host.isPortUp(bucket.watchPort())) {
        packet = original.copy();
        runActions(bucket.actions());
        hasCommittedTag = hadCommittedTag;
        pendingLabelCountChange = labelCountChange;
        if (group.type() != Group.Type.ALL) {
          break;
        }
      }
    }
    packet = original;
  }

  private void addOutput(int port, int maxLength) {
    int outPort = port == OpenFlow.PORT_IN ? packet.getInPort() : port;
    if (outPort == 0 || (port == packet.getInPort() && port != OpenFlow.PORT_CONTROLLER)) {
      return;
    }
    commitChanges();
    if (dropReason == null) {
      outputs.add(new Forwarding.Output(outPort, packet.copy(), queueId, maxLength));
    }
  }

  private void commitChanges() {
    if (model.isOpenVSwitch() && hasCommittedTag && pendingLabelCountChange != 0) {
      dropReason = DropReason.TAGGED_MPLS;
    }
    pendingLabelCountChange = 0;
    hasCommittedTag = packet.isTagged();
  }

  private void requireValidHeader(boolean isValid) {
    if (!isValid) {
      dropReason = DropReason.INVALID_HEADER;
    }
  }
}
