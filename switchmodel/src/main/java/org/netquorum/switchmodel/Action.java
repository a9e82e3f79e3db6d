package org.netquorum.switchmodel;

/** One decoded instruction, or one action of an instruction, a bucket or a packet-out. */
public sealed interface Action {
  /** {@code maxLength} is the number of bytes that a packet-in carries. */
  record Output(int port, int maxLength) implements Action {}

  record SetField(Field field, long value) implements Action {}

  record SetQueue(int queueId) implements Action {}

  record SetMplsTtl(int ttl) implements Action {}

  record PopMpls(int etherType) implements Action {}

  /** Nicira's {@code set_field:N->vlan_tci}. */
  record SetVlanTci(int tci) implements Action {}

  /** Nicira's {@code load:N->vlan_tci[0..12]}, which keeps the priority. */
  record LoadVlan(int value) implements Action {}

  record ApplyGroup(int groupId) implements Action {}

  record ApplyMeter(int meterId) implements Action {}

  record WriteMetadata(long value, long mask) implements Action {}

  record GotoTable(int tableId) implements Action {}

  /** Nicira's {@code resubmit(,tableId)}. */
  record Resubmit(int tableId) implements Action {}

  /** The actions without an argument. */
  enum Simple implements Action {
    PUSH_MPLS,
    DECREMENT_MPLS_TTL,
    PUSH_VLAN,
    POP_VLAN,
    /** Nicira's {@code push:vlan_tci}. */
    SAVE_VLAN_TCI,
    /** Nicira's {@code pop:vlan_tci}. */
    RESTORE_VLAN_TCI,
    /** Nicira's {@code clone(decap())}, which only commits the pending header changes. */
    COMMIT_CHANGES,
    /** Nicira's {@code encap(mpls)}. */
    ENCAP_MPLS,
    /** Nicira's {@code encap(ethernet)}. */
    ENCAP_ETHERNET,
    /** Nicira's {@code decap()}, on an Ethernet frame. */
    DECAP_HEADER,
    /** Nicira's {@code decap(packet_type(ns=0,type=0))}, on a last label. */
    DECAP_TO_ETHERNET,
    /** Nicira's {@code output:metadata[0..15]}. */
    OUTPUT_TO_METADATA,
    /** Nicira's {@code exit}. */
    EXIT
  }
}
