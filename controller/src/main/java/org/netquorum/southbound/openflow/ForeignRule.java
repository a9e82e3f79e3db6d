package org.netquorum.southbound.openflow;

import static org.netquorum.southbound.openflow.FlowMatch.getPrefixMask;

import java.util.List;

/**
 * A rule without our cookie.
 *
 * @param meterId 0 for no meter
 * @param fields the match fields of 16 or 32 bits, which include all that our rules use
 * @param isDropRule whether the rule has no instructions
 */
public record ForeignRule(
    int tableId, int priority, long cookie, int meterId, List<Field> fields, boolean isDropRule) {
  /** {@code header} is the OXM header of the field without a mask. */
  public record Field(int header, int value, int mask) {
    /** Returns whether no packet satisfies both this field and {@code match}. */
    private boolean excludes(FlowMatch match) {
      int differingBits =
          switch (header) {
            case WireFormat.OXM_IN_PORT -> match.inPort() == 0 ? 0 : value ^ match.inPort();
            case WireFormat.OXM_ETH_TYPE ->
                value ^ (match.isMpls() ? WireFormat.ETH_TYPE_MPLS : WireFormat.ETH_TYPE_IPV4);
            case WireFormat.OXM_MPLS_LABEL -> value ^ match.label();
            case WireFormat.OXM_VLAN_VID ->
                match.vlan() == 0 ? 0 : value ^ (WireFormat.VLAN_PRESENT | match.vlan());
            case WireFormat.OXM_IPV4_SRC ->
                (value ^ match.sourceAddress()) & getPrefixMask(match.sourcePrefixLength());
            case WireFormat.OXM_IPV4_DST ->
                (value ^ match.destinationAddress())
                    & getPrefixMask(match.destinationPrefixLength());
            default -> 0;
          };
      return (differingBits & mask) != 0;
    }
  }

  /** Returns whether the table and priority let this rule take precedence over any of ours. */
  public boolean mayTakePrecedence() {
    return tableId == 0 && priority >= FlowMatch.IPV4_BASE_PRIORITY;
  }

  /** Returns whether the match has no Ethernet type, and so includes MPLS packets. */
  public boolean matchesAnyEthernetType() {
    return fields.stream().noneMatch(field -> field.header() == WireFormat.OXM_ETH_TYPE);
  }

  public boolean matchesOnlyMpls() {
    return fields.stream()
        .anyMatch(field ->
            field.header() == WireFormat.OXM_ETH_TYPE && field.value() == WireFormat.ETH_TYPE_MPLS);
  }

  /** Returns whether this rule can take a packet from our rule for {@code match}. */
  public boolean shadows(FlowMatch match) {
    if (tableId != 0 || priority < match.getPriority()) {
      return false;
    }
    for (Field field : fields) {
      if (field.excludes(match)) {
        return false;
      }
    }
    return true;
  }
}
