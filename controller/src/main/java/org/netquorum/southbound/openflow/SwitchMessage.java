package org.netquorum.southbound.openflow;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** A message from a switch. */
public sealed interface SwitchMessage {
  /** Returns false if more parts of the same reply follow. */
  default boolean last() {
    return true;
  }

  /** The messages whose content the controller does not use. */
  enum Signal implements SwitchMessage {
    ECHO_REPLY,
    BARRIER_REPLY,
    OTHER
  }

  /** {@code compatible} tells whether the switch supports OpenFlow 1.3. */
  record Hello(boolean compatible) implements SwitchMessage {}

  /** The switch's own liveness probe. */
  record EchoRequest(byte[] data) implements SwitchMessage {}

  /** The identity of the switch; {@code auxiliaryId} is 0 on a main connection. */
  record Features(long dpid, int auxiliaryId, int tableCount) implements SwitchMessage {}

  /** The lowest bits of {@code flags} are the fragment mode of the whole switch. */
  record Config(int flags, int missSendLength) implements SwitchMessage {
    private static final int FRAGMENT_MODE_MASK = 3;
    private static final int FRAGMENT_MODE_NX_MATCH = 3;

    /** Returns whether the mode is {@code normal}, in which each fragment has the UDP port 0. */
    public boolean hidesFragmentPorts() {
      return (flags & FRAGMENT_MODE_MASK) == 0;
    }

    /** Returns the mode {@code nx-match} of Open vSwitch, in which a first fragment has ports. */
    public Config withFragmentPorts() {
      return new Config(flags | FRAGMENT_MODE_NX_MATCH, missSendLength);
    }
  }

  /** The meters of Open vSwitch have one band in the kernel datapath, and eight in userspace. */
  record MeterFeatures(int maxBandCount) implements SwitchMessage {
    public boolean isKernelDatapath() {
      return maxBandCount == 1;
    }
  }

  /** What the controller derives from the switch's description. */
  record Description(Dialect dialect, String software) implements SwitchMessage {
    private static final Pattern VERSION =
        Pattern.compile("([0-9]{1,4})\\.([0-9]{1,4})\\b(?:\\.([0-9]{1,4}))?");

    /** The first release of each branch that modifies a cached flow by its id, and not its key. */
    private static final int[][] FIXED_RELEASES = {{2, 17, 8}, {3, 0, 5}, {3, 1, 3}, {3, 2, 1}};

    /** Returns false for Open vSwitch, unless it is 3.5 or later, which ended WRONG-55. */
    public boolean supportsNestedPrefixes() {
      return dialect != Dialect.OPEN_VSWITCH || isAtLeast(3, 5, 0);
    }

    /** Returns whether the userspace datapath of this version has the defect of SECURITY-610. */
    public boolean mayModifyWrongFlow() {
      return dialect == Dialect.OPEN_VSWITCH
          && !isAtLeast(3, 3, 0)
          && Arrays.stream(FIXED_RELEASES)
              .noneMatch(fixed -> isAtLeast(fixed) && !isAtLeast(fixed[0], fixed[1] + 1, 0));
    }

    private boolean isAtLeast(int... minimum) {
      Matcher version = VERSION.matcher(software);
      return version.lookingAt()
          && Arrays.compare(
                  IntStream.rangeClosed(1, 3)
                      .mapToObj(version::group)
                      .mapToInt(number -> number == null ? 0 : Integer.parseInt(number))
                      .toArray(),
                  minimum)
              >= 0;
    }
  }

  /** The answer to a role request. */
  record RoleReply(Role role, long generation) implements SwitchMessage {}

  /** The ONF extension by which a switch announces that another connection became master. */
  record RoleStatus(Role role) implements SwitchMessage {}

  /** The switch refused the message with the same xid. */
  record ErrorReply(int type, int code) implements SwitchMessage {
    private static final int BAD_REQUEST = 1;
    private static final int BAD_ACTION = 2;
    private static final int BAD_MATCH = 4;
    private static final int FLOW_MOD_FAILED = 5;
    private static final int ROLE_REQUEST_FAILED = 11;
    private static final int METER_MOD_FAILED = 12;

    /** OFPBRC_IS_SLAVE. */
    public boolean isSlaveWrite() {
      return type == BAD_REQUEST && code == 10;
    }

    /** OFPBRC_BAD_TYPE or OFPBRC_BAD_MULTIPART. */
    public boolean isUnsupportedRequest() {
      return type == BAD_REQUEST && (code == 1 || code == 2);
    }

    /** OFPBRC_BAD_PORT, OFPBAC_BAD_OUT_PORT or OFPBMC_BAD_VALUE. */
    public boolean isInvalidValue() {
      return (type == BAD_REQUEST && code == 11)
          || (type == BAD_ACTION && code == 4)
          || (type == BAD_MATCH && code == 7);
    }

    /** Any error of the type OFPET_BAD_ACTION, or an extension error of Open vSwitch. */
    public boolean isUnsupportedAction() {
      return (type == BAD_ACTION || type == 0xffff) && !isInvalidValue();
    }

    /** OFPRRFC_STALE. */
    public boolean isStaleGeneration() {
      return type == ROLE_REQUEST_FAILED && code == 0;
    }

    /** OFPFMFC_TABLE_FULL, OFPMMFC_OUT_OF_METERS, or OFPMMFC_INVALID_METER for too high an id. */
    public boolean isTableFull() {
      return (type == FLOW_MOD_FAILED && code == 1)
          || (type == METER_MOD_FAILED && (code == 2 || code == 10));
    }

    /** OFPMMFC_METER_EXISTS, OFPMMFC_INVALID_METER or OFPMMFC_UNKNOWN_METER. */
    public boolean isMeterMismatch() {
      return type == METER_MOD_FAILED && code >= 1 && code <= 3;
    }

    @Override
    public String toString() {
      return "OpenFlow error type " + type + ", code " + code;
    }
  }

  /**
   * A port.
   *
   * @param up whether it has a carrier, and is neither disabled nor blocked
   * @param live OFPPS_LIVE, which a switch without liveness monitoring never sets
   * @param speedMbps the current bit rate, or 0 if the switch states none
   * @param hasFeatures whether it states a current, advertised or supported feature, such as a
   *     medium
   */
  record Port(
      int number,
      boolean up,
      boolean live,
      int speedMbps,
      long hardwareAddress,
      boolean hasFeatures) {
    public Port(int number, boolean up, boolean live, int speedMbps, long hardwareAddress) {
      this(number, up, live, speedMbps, hardwareAddress, false);
    }

    public Port(int number, boolean up) {
      this(number, up, false, 0, 0);
    }

    /** Returns whether the number is above OFPP_MAX, as that of the LOCAL port is. */
    public boolean isReserved() {
      return Integer.compareUnsigned(number, 0xffffff00) > 0;
    }
  }

  /** A port was added, changed or deleted; a deleted port is down. */
  record PortStatus(Port port, boolean deleted) implements SwitchMessage {}

  /** A part of the port list. */
  record Ports(List<Port> ports, boolean last) implements SwitchMessage {}

  /**
   * A part of the port counters; it omits a port that does not count bytes. {@code durationNanos}
   * is that of its first port, and arbitrary if the switch has no durations.
   */
  record PortStatistics(
      int[] ports, long[] transmittedBytes, long[] receivedBytes, long durationNanos, boolean last)
      implements SwitchMessage {}

  /** A part of the flow tables, with the rules of all writers. */
  record Rules(List<FlowRule> rules, boolean last) implements SwitchMessage {}

  /** The number of rules that a count request selected. */
  record RuleCount(long count) implements SwitchMessage {}

  /**
   * The statistics of one meter.
   *
   * @param ruleCount 0 if the meter is absent, or the switch does not count
   * @param inputBytes includes {@code droppedBytes}; each is -1 if the switch does not count it
   * @param durationNanos the age of the meter, by the clock of the switch
   */
  record MeterStatistics(long ruleCount, long inputBytes, long droppedBytes, long durationNanos)
      implements SwitchMessage {
    public static final MeterStatistics ABSENT = new MeterStatistics(0, -1, -1, 0);

    public boolean hasByteCounts() {
      return inputBytes != -1 && droppedBytes != -1;
    }
  }

  /** A rule with our cookie was removed. */
  record RuleRemoved(FlowKey key, long cookie, Reason reason) implements SwitchMessage {
    /** In the order of {@code ofp_flow_removed_reason}. */
    public enum Reason {
      IDLE_TIMEOUT,
      HARD_TIMEOUT,
      /** A deletion by any connection. */
      DELETE,
      /** The deletion of a group or meter, or an eviction. */
      OTHER
    }

    public long createdRevision() {
      return cookie & ~WireFormat.COOKIE_MARKER_MASK;
    }
  }

  /** A packet from a rule with our cookie. {@code data} is the start of its frame. */
  record PacketIn(int inPort, int totalLength, byte[] data) implements SwitchMessage {}

  /**
   * A meter.
   *
   * @param rateKbps 0 unless it has one drop band, the kbit/s flag, and at most the burst flag
   * @param burstKilobits 0 if the switch chooses the burst
   */
  record Meter(int meterId, long rateKbps, long burstKilobits) {}

  /** The number of buckets of one group; 0 if the switch lacks the group. */
  record GroupBucketCount(int count) implements SwitchMessage {}

  /** A group, with the actions of all its buckets. */
  record Group(int groupId, List<Action> actions) {}

  /** One part of the list of groups. */
  record Groups(List<Group> groups, boolean last) implements SwitchMessage {}

  /** A part of the meter table. */
  record Meters(List<Meter> meters, boolean last) implements SwitchMessage {}
}
