package org.netquorum.southbound.openflow;

import static org.netquorum.southbound.openflow.WireFormat.ETH_TYPE_IPV4;
import static org.netquorum.southbound.openflow.WireFormat.ETH_TYPE_MPLS;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The match of a rule. The fields that reservations use are flat, and 0 is their wildcard; so is a
 * prefix length of 0.
 *
 * @param otherFields the fields that the flat ones cannot express, ordered by their signed header,
 *     which puts each field after its prerequisites
 */
public record FlowMatch(
    int inPort,
    int ethType,
    int label,
    int vlan,
    int sourceAddress,
    int sourcePrefixLength,
    int destinationAddress,
    int destinationPrefixLength,
    List<MatchField> otherFields) {
  public static final FlowMatch ANY = new FlowMatch(0, 0, 0, 0, 0, 0, 0, 0, List.of());
  public static final FlowMatch ANY_MPLS = ANY.withEthType(ETH_TYPE_MPLS);

  public FlowMatch {
    otherFields =
        otherFields.size() <= 1
            ? List.copyOf(otherFields)
            : otherFields.stream().sorted(Comparator.comparingInt(MatchField::header)).toList();
  }

  /** Creates the match of a reservation: MPLS if {@code label} is not 0, otherwise IPv4. */
  public FlowMatch(
      int inPort,
      int label,
      int vlan,
      int sourceAddress,
      int sourcePrefixLength,
      int destinationAddress,
      int destinationPrefixLength) {
    this(
        inPort,
        label != 0 ? ETH_TYPE_MPLS : ETH_TYPE_IPV4,
        label,
        vlan,
        sourceAddress,
        sourcePrefixLength,
        destinationAddress,
        destinationPrefixLength,
        List.of());
  }

  public static FlowMatch ofLabel(int inPort, int label) {
    return new FlowMatch(inPort, label, 0, 0, 0, 0, 0);
  }

  /** Creates the selector of an Ethernet service; a {@code vlan} of 0 is the whole port. */
  public static FlowMatch ofEthernet(int inPort, int vlan) {
    return new FlowMatch(inPort, 0, 0, vlan, 0, 0, 0, 0, List.of());
  }

  /** This match must be one of MPLS packets. */
  FlowMatch withLabel(int newLabel) {
    return new FlowMatch(inPort, ethType, newLabel, vlan, 0, 0, 0, 0, otherFields);
  }

  public FlowMatch withInPort(int newInPort) {
    return copyWith(newInPort, ethType, otherFields);
  }

  public FlowMatch withEthType(int newEthType) {
    return copyWith(inPort, newEthType, otherFields);
  }

  /** {@code field} must not be one that a flat field can express. */
  public FlowMatch withField(MatchField field) {
    return copyWith(
        inPort,
        ethType,
        otherFields.isEmpty()
            ? List.of(field)
            : Stream.concat(otherFields.stream(), Stream.of(field)).toList());
  }

  FlowMatch withoutOtherFields() {
    return otherFields.isEmpty() ? this : copyWith(inPort, ethType, List.of());
  }

  private FlowMatch copyWith(int newInPort, int newEthType, List<MatchField> newFields) {
    return new FlowMatch(
        newInPort,
        newEthType,
        label,
        vlan,
        sourceAddress,
        sourcePrefixLength,
        destinationAddress,
        destinationPrefixLength,
        newFields);
  }

  public boolean isIpv4() {
    return ethType == ETH_TYPE_IPV4;
  }

  public boolean isMpls() {
    return ethType == ETH_TYPE_MPLS;
  }

  /** Returns whether this is a result of {@link #ofEthernet}. */
  public boolean isEthernet() {
    return ethType == 0 && inPort != 0 && otherFields.isEmpty();
  }

  boolean isBindingLabel() {
    return isMpls() && inPort == 0 && label != 0 && vlan == 0 && otherFields.isEmpty();
  }

  /** Returns whether an ingress rule or a per-hop rule can have this match. */
  public boolean isReservationMatch() {
    if (!otherFields.isEmpty()) {
      return withoutOtherFields().isBindingLabel()
          ? otherFields.equals(List.of(MatchField.LAST_LABEL))
              || otherFields.equals(List.of(MatchField.LAST_LABEL, IsolationRules.UNRESTRICTED))
          : isIpv4()
              && inPort == 0
              && otherFields.size() == 1
              && IsolationRules.EXCLUSION_FIELDS.contains(otherFields.getFirst());
    }
    return (isMpls() ? label != 0 && vlan == 0 : ethType == ETH_TYPE_IPV4 || isEthernet());
  }

  /**
   * Returns the priority of a reservation's rule. Equal IPv4 priorities imply equal masks, so no
   * packet matches two rules of one priority, for which OpenFlow leaves the choice undefined.
   */
  public int getPriority() {
    if (isEthernet()) {
      return Pipeline.ETHERNET_BASE_PRIORITY + (vlan != 0 ? 1 : 0);
    }
    if (isMpls()) {
      return inPort == 0 ? Pipeline.BINDING_PRIORITY : Pipeline.LABEL_PRIORITY;
    }
    return Pipeline.IPV4_BASE_PRIORITY + getMaskRank();
  }

  /** Returns the priority that release 0.1.0 gave to this match. */
  public int getLegacyPriority() {
    if (isEthernet()) {
      return getPriority();
    }
    return isMpls() ? Pipeline.LABEL_PRIORITY : Pipeline.LEGACY_IPV4_BASE_PRIORITY + getMaskRank();
  }

  private int getMaskRank() {
    int prefixRank = destinationPrefixLength * 33 + sourcePrefixLength;
    return (prefixRank * 2 + (vlan != 0 ? 1 : 0)) * 2 + (inPort != 0 ? 1 : 0);
  }

  /** Returns whether this reservation's IPv4 match selects every packet of {@code other}. */
  public boolean contains(FlowMatch other) {
    return overlaps(other)
        && (inPort == 0 || other.inPort != 0)
        && (vlan == 0 || other.vlan != 0)
        && sourcePrefixLength <= other.sourcePrefixLength
        && destinationPrefixLength <= other.destinationPrefixLength;
  }

  /** Returns false only if no packet satisfies both matches. */
  public boolean overlaps(FlowMatch other) {
    return (inPort == 0 || other.inPort == 0 || inPort == other.inPort)
        && (ethType == 0 || other.ethType == 0 || ethType == other.ethType)
        && (label == 0 || other.label == 0 || label == other.label)
        && (vlan == 0 || other.vlan == 0 || vlan == other.vlan)
        && ((sourceAddress ^ other.sourceAddress)
                & getPrefixMask(Math.min(sourcePrefixLength, other.sourcePrefixLength)))
            == 0
        && ((destinationAddress ^ other.destinationAddress)
                & getPrefixMask(Math.min(destinationPrefixLength, other.destinationPrefixLength)))
            == 0
        && !excludesAnyField(other.otherFields)
        && !other.excludesAnyField(otherFields);
  }

  private boolean excludesAnyField(List<MatchField> fields) {
    for (MatchField field : fields) {
      long value = field.getValue();
      long differingBits =
          switch (field.getExactHeader()) {
            case WireFormat.OXM_MPLS_LABEL -> label == 0 ? 0 : value ^ label;
            case WireFormat.OXM_VLAN_VID ->
                vlan == 0 ? 0 : value ^ (WireFormat.VLAN_PRESENT | vlan);
            case WireFormat.OXM_IPV4_SRC ->
                ((int) value ^ sourceAddress) & getPrefixMask(sourcePrefixLength);
            case WireFormat.OXM_IPV4_DST ->
                ((int) value ^ destinationAddress) & getPrefixMask(destinationPrefixLength);
            default -> 0;
          };
      for (MatchField ownField : otherFields) {
        if (ownField.getExactHeader() == field.getExactHeader() && isComparable(field)) {
          differingBits |= (value ^ ownField.getValue()) & ownField.getMask();
        }
      }
      if ((differingBits & field.getMask()) != 0) {
        return true;
      }
    }
    return false;
  }

  /** The payload of an experimenter's field starts with the experimenter's id. */
  private static boolean isComparable(MatchField field) {
    return field.header() >>> 16 != 0xffff;
  }

  /** Returns this match without the fields and prefix bits that are wildcards in {@code other}. */
  public FlowMatch applyWildcardsOf(FlowMatch other) {
    int sourceLength = Math.min(sourcePrefixLength, other.sourcePrefixLength);
    int destinationLength = Math.min(destinationPrefixLength, other.destinationPrefixLength);
    return new FlowMatch(
        other.inPort == 0 ? 0 : inPort,
        label,
        other.vlan == 0 ? 0 : vlan,
        sourceAddress & getPrefixMask(sourceLength),
        sourceLength,
        destinationAddress & getPrefixMask(destinationLength),
        destinationLength);
  }

  static int getPrefixMask(int prefixLength) {
    return (int) (-1L << (32 - prefixLength));
  }
}
