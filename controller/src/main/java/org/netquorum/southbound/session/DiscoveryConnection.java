package org.netquorum.southbound.session;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.VersionRange;
import org.netquorum.southbound.channel.SwitchChannel;
import org.netquorum.southbound.discovery.DiscoverySwitch;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.ControllerMessage.Request;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Role;
import org.netquorum.southbound.openflow.SwitchMessage;
import org.netquorum.southbound.probe.ProbeRules;

/**
 * A session's part in a discovery. An owner adds the rule to its expected rules. A switch that the
 * inventory lacks has no owner and no epoch, so a standby takes the role EQUAL, which demotes no
 * master, and writes the rule with a timeout in case that it cannot delete it.
 */
final class DiscoveryConnection implements DiscoverySwitch {
  private static final int RULE_TIMEOUT_SECONDS = 60;

  private final SwitchSession session;
  private final SwitchChannel channel;
  private final long dpid;
  private final int switchIndex;

  /** Null for a switch that the inventory lacks. */
  private final @Nullable MasterSession master;

  /** Null unless this is open. */
  private @Nullable FlowRule openRule;

  private int controllerId;
  private boolean isRefused;

  DiscoveryConnection(SwitchSession session, long dpid, int switchIndex) {
    this.session = session;
    channel = session.getChannel();
    this.dpid = dpid;
    this.switchIndex = switchIndex;
    master = session.getMaster();
  }

  @Override
  public long getDpid() {
    return dpid;
  }

  @Override
  public int getIndex() {
    return switchIndex;
  }

  @Override
  public void sendRequest(ControllerMessage request, Consumer<SwitchMessage> replyHandler) {
    channel.sendRequest(request, replyHandler);
  }

  @Override
  public void open(long address, Consumer<SwitchMessage.PacketIn> listener, Runnable onInstalled) {
    if (!hasSameRole()) {
      return;
    }
    if (master == null) {
      // No owner of an earlier release reads this rule.
      channel.updateControllerId(VersionRange.SECOND_VERSION);
    }
    controllerId = channel.getControllerId();
    FlowRule rule = ProbeRules.createDiscoveryRule(address, controllerId);
    openRule = rule;
    session.setDiscoveryListener(message -> {
      if (message instanceof SwitchMessage.PacketIn packet) {
        listener.accept(packet);
      } else if (message instanceof SwitchMessage.ErrorReply && master == null) {
        isRefused = true;
      }
    });
    if (master != null) {
      master.setTemporaryRules(List.of(rule), onInstalled);
      return;
    }
    channel.sendRequest(
        new ControllerMessage.RoleRequest(Role.EQUAL, 0),
        reply -> {
          isRefused |= !(reply instanceof SwitchMessage.RoleReply);
          if (isOpen()) {
            channel.send(new ControllerMessage.AddRule(addTimeout(rule)));
          }
          channel.sendRequest(Request.BARRIER, _ -> onInstalled.run());
        });
  }

  private static FlowRule addTimeout(FlowRule rule) {
    return new FlowRule(
        rule.table(),
        rule.priority(),
        rule.match(),
        rule.cookie(),
        rule.instructions(),
        /* idleTimeoutSeconds= */ 0,
        RULE_TIMEOUT_SECONDS,
        /* flags= */ 0);
  }

  @Override
  public void sendFrame(int port, byte[] frame) {
    if (isOpen()) {
      channel.send(new ControllerMessage.PacketOut(port, frame));
    }
  }

  @Override
  public boolean isOpen() {
    return openRule != null
        && !isRefused
        && hasSameRole()
        && controllerId == channel.getControllerId();
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean hasSameRole() {
    return !channel.isClosed()
        && session.getMaster() == master
        && (master == null || master.isMaster());
  }

  @Override
  public void close() {
    FlowRule rule = openRule;
    if (rule == null) {
      return;
    }
    openRule = null;
    session.setDiscoveryListener(null);
    if (master != null) {
      master.setTemporaryRules(List.of(), () -> {});
    } else if (hasSameRole()) {
      channel.send(new ControllerMessage.DeleteRule(rule.getKey()));
      session.becomeStandby();
    }
  }
}
