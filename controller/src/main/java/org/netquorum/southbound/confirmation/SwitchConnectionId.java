package org.netquorum.southbound.confirmation;

/**
 * One period in which an owner is the master on one connection, and has no sign of a lost rule.
 * OpenFlow has no boot id, so the switch may have lost all rules afterwards.
 *
 * @param number increases within the epoch
 */
public record SwitchConnectionId(int switchIndex, long epoch, long number) {
  boolean precedes(SwitchConnectionId other) {
    return epoch < other.epoch || (epoch == other.epoch && number < other.number);
  }

  SwitchConnectionId getNext() {
    return new SwitchConnectionId(switchIndex, epoch, number + 1);
  }
}
