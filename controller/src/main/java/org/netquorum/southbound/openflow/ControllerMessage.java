package org.netquorum.southbound.openflow;

/** A message from the controller to a switch. */
public sealed interface ControllerMessage {
  /** The messages without parameters. */
  enum Request implements ControllerMessage {
    HELLO,
    HELLO_FAILED,
    FEATURES,
    DESCRIPTION,
    CONFIG,
    ECHO,
    BARRIER,
    PORTS,
    PORT_STATISTICS,
    RULES,
    /** Counts the rules of all tables. */
    RULE_COUNT,
    /** Counts the rules of all tables that have our cookie. */
    OWN_RULE_COUNT,
    METERS,
    METER_FEATURES,
    /** Reads the statistics of the marker group. A listing would include foreign groups. */
    GROUPS,
    /** Lists the buckets of all groups. */
    GROUP_DESCRIPTIONS,
    /** Asks for no port status while the connection is a slave. */
    DISABLE_SLAVE_PORT_STATUS,
    /** Asks for port status in every role, which is the default. */
    ENABLE_SLAVE_PORT_STATUS
  }

  /** The answer to the switch's own liveness probe. */
  record EchoReply(byte[] data) implements ControllerMessage {}

  /** Reads or changes the role of the connection. */
  record RoleRequest(Role role, long generation) implements ControllerMessage {}

  /** Open vSwitch sends the connection only the packet-ins of actions with this id, at first 0. */
  record SetControllerId(int controllerId) implements ControllerMessage {}

  /** Replaces the configuration that {@link Request#CONFIG} has read. */
  record SetConfig(SwitchMessage.Config config) implements ControllerMessage {}

  /** Lists the rules of one page. */
  record ListRulePage(RulePage page) implements ControllerMessage {}

  /** Counts the rules of one page. */
  record CountRulePage(RulePage page) implements ControllerMessage {}

  /** Lists the rules of table 0 that have exactly {@code cookie}. */
  record ListTableZero(long cookie) implements ControllerMessage {}

  /** Counts the rules of one page in table 0. */
  record CountTableZero(RulePage page) implements ControllerMessage {}

  /** Asks for the counters of a meter, and the number of rules that use it. */
  record ReadMeterStatistics(int meterId) implements ControllerMessage {}

  /** Lists one meter. */
  record ListMeter(int meterId) implements ControllerMessage {}

  /** Adds or modifies the marker group, which no rule uses. It has {@code marker} empty buckets. */
  record WriteMarker(long marker, boolean addsGroup) implements ControllerMessage {}

  /** Sends {@code frame} through {@code port}, past the tables. Queue 0 is the default queue. */
  record PacketOut(int port, int queueId, byte[] frame) implements ControllerMessage {
    public PacketOut(int port, byte[] frame) {
      this(port, 0, frame);
    }
  }

  /** A message that changes the tables of the switch. */
  sealed interface Command extends ControllerMessage {}

  /** Adds the rule, or atomically replaces the rule with the same key. */
  record AddRule(FlowRule rule) implements Command {}

  /** Deletes exactly the rule with this key, if it has our cookie. */
  record DeleteRule(FlowKey key) implements Command {}

  /** Deletes exactly the rule with this key and cookie. Only an operator's move sends it. */
  record DeleteForeignRule(FlowKey key, long cookie) implements Command {}

  /** Adds a meter with one drop band. */
  record AddMeter(int meterId, long rateKbps, long burstKilobits) implements Command {}

  /** Changes an existing meter. Open vSwitch also refills its bucket. */
  record ModifyMeter(int meterId, long rateKbps, long burstKilobits) implements Command {}

  /** Deletes the meter; the switch also deletes every rule that uses it. */
  record DeleteMeter(int meterId) implements Command {}
}
